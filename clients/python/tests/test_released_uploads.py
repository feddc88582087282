"""A load that fails before it becomes a job leaves no chunks on the nodes."""

import io
import time

import pytest

import deltaspan


def test_releases_chunks_of_refused_load(cluster, client, snapshot_name):
    def list_chunks():
        return set(cluster.data_directory.glob("*/uploads/*"))

    earlier_chunks = list_chunks()
    rows = io.BytesIO(b"source,target,weight\n" + b"1,2,3\n" * 500_000)
    with pytest.raises(deltaspan.InvalidInputError, match="must not be negative"):
        client.load_snapshot(snapshot_name, rows, directed=True, expected_edge_count=-1)
    deadline = time.monotonic() + 60
    while list_chunks() - earlier_chunks and time.monotonic() < deadline:
        time.sleep(0.1)
    assert list_chunks() <= earlier_chunks
