"""A load that fails before it becomes a job leaves no chunks on the nodes."""

import io
import time

import pytest

import deltaspan


def raise_interrupt(*_):
    raise KeyboardInterrupt("interrupted")


@pytest.mark.parametrize(
    ("error_type", "message"),
    [(deltaspan.InvalidInputError, "must not be negative"), (KeyboardInterrupt, "interrupted")],
)
def test_releases_chunks_of_refused_load(
    cluster, client, snapshot_name, monkeypatch, error_type, message
):
    if error_type is KeyboardInterrupt:
        monkeypatch.setattr("deltaspan.loading.require_unchanged_files", raise_interrupt)

    def list_chunks():
        return set(cluster.data_directory.glob("*/uploads/*"))

    earlier_chunks = list_chunks()
    rows = io.BytesIO(b"source,target,weight\n" + b"1,2,3\n" * 500_000)
    with pytest.raises(error_type, match=message):
        client.load_snapshot(snapshot_name, rows, directed=True, expected_edge_count=-1)
    deadline = time.monotonic() + 60
    while list_chunks() - earlier_chunks and time.monotonic() < deadline:
        time.sleep(0.1)
    assert list_chunks() <= earlier_chunks
