"""Dry runs, the options that settle a line, and Parquet annotations that cannot be read."""

import gzip
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import deltaspan
from deltaspan.inputs import InputFile

REPORT = "3 2\nRoads\nid;from;to;km;lanes\n7;1;2;0,5;2\n# closed\n8;2;3;4;1\n"


def list_edges(file):
    return [(edge.source, edge.target, edge.weight) for edge in file.edges]


@pytest.mark.parametrize("server_side", [False, True])
def test_previews_a_load_without_storing_it(client, cluster, snapshot_name, server_side):
    path = cluster.import_directory / f"{snapshot_name}.csv"
    path.write_text(REPORT)
    jobs = client.list_jobs(kind="load", limit=1)
    (file,) = client.preview_load(path, skip_lines=1, server_side=server_side).files
    assert [(column.name, column.role) for column in file.columns] == [
        ("id", "edge_id"),
        ("from", "source"),
        ("to", "target"),
        ("km", "weight"),
        ("lanes", "ignored"),
    ]
    assert [(line.line_number, line.reason) for line in file.skipped_lines] == [
        (1, "skip_lines"),
        (2, "title"),
        (3, "header"),
        (5, "comment"),
    ]
    assert list_edges(file) == [("1", "2", "0.5"), ("2", "3", "4")]
    assert [job.job_id for job in client.list_jobs(kind="load", limit=1)] == [
        job.job_id for job in jobs
    ]


@pytest.mark.parametrize("file_format", ["csv", "gzip", "parquet"])
def test_previews_only_the_start_of_a_large_file(client, tmp_path, monkeypatch, file_format):
    path = tmp_path / "edges"
    if file_format == "parquet":
        values = np.random.default_rng(1).integers(1 << 40, size=(3, 2_000_000))
        pq.write_table(pa.table(dict(zip("uvw", values, strict=True))), path, 1 << 30)
    else:
        values = np.random.default_rng(1).integers(1 << 40, size=(3, 1000))
        text = "".join(f"{u},{v},{w}\n" for u, v, w in values.T).encode()
        path.write_bytes(1000 * (gzip.compress(text) if file_format == "gzip" else text))
    sizes = []
    read_range = InputFile.read_range

    def record_range(file, start, size):
        sizes.append(size)
        return read_range(file, start, size)

    monkeypatch.setattr(InputFile, "read_range", record_range)
    (file,) = client.preview_load(path).files
    assert list_edges(file) == [tuple(map(str, row)) for row in values.T[:10]]
    assert sum(sizes) < path.stat().st_size / 4


@pytest.mark.parametrize("server_side", [False, True])
def test_previews_only_the_columns_of_huge_pages(client, cluster, snapshot_name, server_side):
    path = cluster.import_directory / f"{snapshot_name}.parquet"
    frame = pd.DataFrame(dict.fromkeys("uvw", np.arange(5_000_000)))
    frame.to_parquet(path, engine="fastparquet", compression=None)
    (file,) = client.preview_load(path, server_side=server_side).files
    path.unlink()
    assert ([column.role for column in file.columns], file.edges) == (
        ["source", "target", "weight"],
        [],
    )


def test_previews_the_error_of_a_load(client, tmp_path):
    path = tmp_path / "edges.csv"
    path.write_text("u,v,km\n1,2,5\nTotal,2,5\n")
    with pytest.raises(deltaspan.InvalidInputError, match=r"line 3: .*keep_totals=True"):
        client.preview_load(path)
    assert len(client.preview_load(path, keep_totals=True).files[0].edges) == 2


def test_skips_lines_of_files_but_no_listed_id(client, snapshot_name, tmp_path):
    path = tmp_path / "edges.txt"
    path.write_text("4\n3\n1 2 5\n2 3 4\n3 4 6\n")
    base = client.load_snapshot(snapshot_name, path, directed=True, skip_lines=2)
    with pytest.raises(deltaspan.ConflictError, match="skip_lines was 2"):
        client.load_snapshot(snapshot_name, path, directed=True, skip_lines=3, if_absent=True)
    derived = client.derive_snapshot(base, f"{snapshot_name}-2", remove_edges=[0, 1], skip_lines=2)
    assert (base.edge_count, derived.edge_count) == (3, 1)


@pytest.mark.parametrize("precision", [9, 18])
def test_refuses_a_decimal_that_its_type_cannot_hold(client, snapshot_name, tmp_path, precision):
    path = tmp_path / "edges.parquet"
    weights = pa.array([Decimal("1.25")], pa.decimal128(precision, 2))
    table = pa.table({"source": [1], "target": [2], "weight": weights})
    pq.write_table(table, path, store_decimal_as_integer=True, store_schema=False)
    assert list_edges(client.preview_load(path).files[0]) == [("1", "2", "1.25")]
    # The Thrift fields scale and precision, as the converted and as the logical type.
    prefix = bytes([0x15, 2 * 2, 0x15])
    valid, invalid = prefix + bytes([2 * precision]), prefix + bytes([2 * precision + 2])
    path.write_bytes(path.read_bytes().replace(valid, invalid))
    with pytest.raises(deltaspan.InvalidInputError, match="'weight' has an invalid or unknown"):
        client.load_snapshot(snapshot_name, path, directed=True)
