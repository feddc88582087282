"""A load that fails before it becomes a job leaves no chunks on the nodes."""

import contextlib
import io
import random
import time

import pytest

import deltaspan

# Random bytes are stored as they are, so every chunk shows the marker.
MARKER = b"refused upload"


def count_uploaded_blobs(cluster):
    blob_count = 0
    for path in cluster.data_directory.glob("*/blobs/*.blob"):
        with contextlib.suppress(FileNotFoundError):
            blob_count += MARKER in path.read_bytes()
    return blob_count


@pytest.mark.parametrize(
    ("error_type", "message"),
    [(deltaspan.InvalidInputError, "must not be negative"), (KeyboardInterrupt, "interrupted")],
)
def test_releases_chunks_of_refused_load(
    cluster, client, snapshot_name, monkeypatch, error_type, message
):
    def raise_interrupt(*_):
        assert count_uploaded_blobs(cluster) > 0
        raise KeyboardInterrupt("interrupted")

    if error_type is KeyboardInterrupt:
        monkeypatch.setattr("deltaspan.loading.require_unchanged_files", raise_interrupt)

    generator = random.Random(1)
    rows = io.BytesIO(b"".join(MARKER + generator.randbytes(3000) for _ in range(1000)))
    with pytest.raises(error_type, match=message):
        client.load_snapshot(snapshot_name, rows, directed=True, expected_edge_count=-1)
    deadline = time.monotonic() + 60
    while count_uploaded_blobs(cluster) and time.monotonic() < deadline:
        time.sleep(0.1)
    assert count_uploaded_blobs(cluster) == 0
