"""Other libraries read exports with their default options, and get the exported values."""

from decimal import Decimal

import duckdb
import pandas as pd
import polars as pl
import pyarrow.parquet as pq
import pytest
from graphs import compute_distances, compute_forest, create_grid_edges, format_csv, list_rows

READERS = {
    "pyarrow": lambda path: list_rows(pq.read_table(path)),
    "duckdb": lambda path: duckdb.read_parquet(str(path)).fetchall(),
    "polars": lambda path: pl.read_parquet(path).rows(),
    "fastparquet": lambda path: [
        tuple(None if pd.isna(value) else value for value in row)
        for row in pd.read_parquet(path, engine="fastparquet").itertuples(index=False, name=None)
    ],
}

# Each kind maps a vertex number and a weight. Wide differences between neighboring values are what
# some readers decoded wrongly in the delta encoding.
KINDS = {
    "wide": (lambda vertex: (vertex - 500) * 7_000_000_019, lambda weight: weight * 3_000_000_007),
    "decimal": (lambda vertex: vertex, lambda weight: Decimal(weight * 1_000_003).scaleb(-6)),
    "text": (lambda vertex: f"Straße {vertex}", lambda weight: weight),
}


def assert_readers_agree(rows, path, expected_rows):
    rows.export_file(path)
    for name, read_rows in READERS.items():
        actual_rows = read_rows(path)
        # fastparquet returns decimals as doubles, and they have six decimals.
        rounded_rows = [
            tuple(Decimal(f"{value:.6f}") if isinstance(value, float) else value for value in row)
            for row in actual_rows
        ]
        assert len(actual_rows) == len(expected_rows), name
        assert set(rounded_rows) == set(expected_rows), name


@pytest.mark.parametrize("kind", KINDS)
def test_parquet_readers_return_exact_values(client, snapshot_name, tmp_path, kind):
    to_id, to_weight = KINDS[kind]
    numbers = [*create_grid_edges(150, 5), (30_000, 30_001, 1)]
    edges = [(to_id(first), to_id(second), to_weight(weight)) for first, second, weight in numbers]
    (tmp_path / "edges.csv").write_bytes(format_csv(edges))
    snapshot = client.load_snapshot(snapshot_name, tmp_path / "edges.csv", directed=False)
    sources = [to_id(vertex) for vertex in (0, 11_111, 22_499)]
    distances = {source: compute_distances(edges, source) for source in sources}
    result = client.run_sssp(snapshot, sources)
    path = tmp_path / "rows.parquet"

    all_rows = [(source, *row) for source in sources for row in distances[source].items()]
    assert_readers_agree(result.select_rows(), path, all_rows)
    targets = [to_id(vertex) for vertex in (7, 30_000, 9999)]
    table = [(s, target, distances[s].get(target)) for s in sources for target in targets]
    assert_readers_agree(result.select_rows(targets=targets), path, table)
    assert_readers_agree(client.run_mst(snapshot).select_rows(), path, compute_forest(edges))


@pytest.mark.parametrize(
    ("vertex", "expected_note"),
    [("02134", "into numbers"), ("NA", "missing values"), ("@hub", "apostrophe"), ("Oslo", None)],
)
def test_csv_export_warns_of_ids_that_do_not_read_back(
    client, snapshot_name, tmp_path, caplog, vertex, expected_note
):
    (tmp_path / "edges.csv").write_bytes(format_csv([("Kiel", vertex, 5)]))
    snapshot = client.load_snapshot(snapshot_name, tmp_path / "edges.csv", directed=True)
    rows = client.run_sssp(snapshot, ["Kiel"]).select_rows()
    caplog.clear()
    rows.export_file(tmp_path / "rows.parquet")
    rows.export_file(tmp_path / "rows.csv")
    notes = caplog.messages
    assert [vertex in note and expected_note in note for note in notes] == (
        [True] if expected_note else []
    )


def test_max_distance_admits_no_larger_distance(client, snapshot_name, tmp_path):
    (tmp_path / "edges.csv").write_bytes(format_csv([(1, 2, 0.1), (2, 3, 0.2)]))
    snapshot = client.load_snapshot(
        snapshot_name, tmp_path / "edges.csv", directed=True, weight_type="float64"
    )
    result = client.run_sssp(snapshot, [1])
    for limit, row_count in [("0.1", 2), ("0.30000000000000003", 2), ("0.30000000000000004", 3)]:
        assert len(result.select_rows(max_distance=Decimal(limit)).to_arrow()) == row_count
