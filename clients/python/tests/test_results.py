"""Queries and exports agree with sequential oracles, and keep values exact."""

import filecmp
import io
import multiprocessing
from decimal import Decimal

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from graphs import (
    COLUMNS,
    compute_distances,
    compute_forest,
    create_grid_edges,
    format_csv,
    list_rows,
)

import deltaspan

UNREACHABLE_VERTEX = 9000
EDGES = [*create_grid_edges(40, 2), (UNREACHABLE_VERTEX, UNREACHABLE_VERTEX + 1, 5)]
SOURCES = [1234, 0, 777]
DISTANCES = {source: compute_distances(EDGES, source) for source in SOURCES}
EXPECTED_ROWS = sorted((source, *row) for source in SOURCES for row in DISTANCES[source].items())


@pytest.fixture(scope="module")
def result(client):
    frame = pd.DataFrame(EDGES, columns=COLUMNS)
    snapshot = client.load_snapshot("grid", frame, directed=False, wait_for_index=True)
    assert snapshot.index_state != "building"
    return client.run_sssp(snapshot, pd.Series(SOURCES))


def sort_frame_rows(frame):
    return sorted(frame.itertuples(index=False, name=None))


def test_downloads_all_distances(result):
    assert sorted(list_rows(result.select_rows().to_arrow())) == EXPECTED_ROWS
    assert sort_frame_rows(result.select_rows().to_pandas()) == EXPECTED_ROWS


def test_summarizes_sources(result):
    assert result.sources == SOURCES
    assert sort_frame_rows(result.get_summary()) == sorted(
        (source, len(distances), max(distances.values()), sum(distances.values()))
        for source, distances in DISTANCES.items()
    )


def test_returns_distance_and_path(result):
    assert result.get_distance(0, 1599) == DISTANCES[0][1599]
    path = result.get_path(0, 1599)
    assert (path.vertices[0], path.vertices[-1], path.distance) == (0, 1599, DISTANCES[0][1599])
    rows = list_rows(path.to_arrow())
    assert [row[:3] for row in rows] == list(
        zip(path.edge_ids, path.vertices[:-1], path.vertices[1:], strict=True)
    )
    for edge_id, source, target, weight, distance in rows:
        assert EDGES[edge_id] == (min(source, target), max(source, target), weight)
        assert distance == DISTANCES[0][target] == DISTANCES[0][source] + weight


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_processes_receive_their_own_responses(result):
    def check_distances(source):
        for vertex in range(30):
            assert result.get_distance(source, vertex) == DISTANCES[source][vertex]

    result.get_distance(0, 0)
    context = multiprocessing.get_context("fork")
    processes = [
        context.Process(target=check_distances, args=[source], daemon=True) for source in SOURCES
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join(120)
    assert [process.exitcode for process in processes] == [0] * len(SOURCES)


def test_distinguishes_unreachable_from_empty_path(result):
    assert result.get_distance(0, UNREACHABLE_VERTEX) is None
    assert result.get_path(0, UNREACHABLE_VERTEX) is None
    path = result.get_path(0, 0)
    assert (path.distance, path.vertices, path.to_pandas().shape) == (0, [0], (0, 5))


def test_orders_distance_table_as_requested(result):
    targets = [900, UNREACHABLE_VERTEX, 3]
    table = result.get_distance_table(pa.array(targets))
    assert (list(table.index), list(table.columns)) == (SOURCES, targets)
    assert table.to_dict("index") == {
        source: {target: DISTANCES[source].get(target) for target in targets} for source in SOURCES
    }
    assert list(result.get_distance_table(3, sources=[777, 0]).index) == [777, 0]


def test_stores_the_table_of_its_targets(client, result):
    targets = [900, UNREACHABLE_VERTEX, 3]
    stored = client.run_sssp(result.snapshot, SOURCES, targets=targets)
    assert stored.get_distance_table(targets).equals(result.get_distance_table(targets))
    with pytest.raises(deltaspan.InvalidInputError, match="unknown target 987654321"):
        client.run_sssp(result.snapshot, SOURCES, targets=[987654321])


def test_repeats_rows_and_columns_of_repeated_ids(result):
    sources, targets = [777, 0, 777, 777], [900, 900, 3, 900]
    table = result.get_distance_table(targets, sources=sources)
    assert (list(table.index), list(table.columns)) == (sources, targets)
    assert table.to_numpy().tolist() == [
        [DISTANCES[source][target] for target in targets] for source in sources
    ]
    rows = result.select_rows(sources=sources, targets=targets).to_arrow()
    assert sorted(list_rows(rows)) == [
        (source, target, DISTANCES[source][target]) for source in (0, 777) for target in (3, 900)
    ]


def test_selects_vertices_within_distance(result):
    limit = DISTANCES[777][860]
    expected = [row for row in EXPECTED_ROWS if row[0] == 777 and row[2] <= limit]
    assert sort_frame_rows(result.get_vertices_within(777, limit)) == expected


def test_finds_nearest_sources(result):
    nearest = {
        vertex: min(SOURCES, key=lambda source: DISTANCES[source][vertex])
        for vertex in DISTANCES[0]
    }
    assert sort_frame_rows(result.get_nearest_sources()) == sorted(
        (source, vertex, DISTANCES[source][vertex]) for vertex, source in nearest.items()
    )
    assert result.get_nearest_sources([UNREACHABLE_VERTEX]).source.isna().tolist() == [True]


def test_computes_forest(client, result):
    forest = client.run_mst(result.snapshot)
    expected = compute_forest(EDGES)
    assert sort_frame_rows(forest.get_edges()) == expected
    assert (forest.edge_count, forest.component_count) == (len(expected), 2)
    assert forest.total_weight == sum(row[3] for row in expected)
    assert forest.verify_result().summary.valid


def test_verifies_distances(result):
    assert result.verify_result(sources=0).summary.valid


@pytest.mark.parametrize("name", ["rows.csv", "rows.parquet"])
def test_exports_same_bytes_as_cli(cluster, result, tmp_path, name):
    cli_path = tmp_path / f"cli-{name}"
    cluster.run_command("export", result.job_id, "--output", cli_path)
    assert result.select_rows().export_file(tmp_path / name).read_bytes() == cli_path.read_bytes()
    assert sorted(duckdb.sql(f"from '{cli_path}'").fetchall()) == EXPECTED_ROWS


def test_joins_csv_pieces_like_cli(cluster, client, result, tmp_path):
    large_result = client.run_sssp(result.snapshot, range(700))
    rows = large_result.select_rows()
    assert len(list(rows.iter_tables())) > 1
    cluster.run_command("export", large_result.job_id, "--output", tmp_path / "cli.csv")
    assert filecmp.cmp(rows.export_file(tmp_path / "rows.csv"), tmp_path / "cli.csv", shallow=False)


def test_exports_on_server(result):
    export = result.select_rows().export_on_server("grid")
    assert sorted(list_rows(pq.read_table(export.directory))) == EXPECTED_ROWS
    assert sorted(duckdb.sql(f"from '{export.directory}/*.parquet'").fetchall()) == EXPECTED_ROWS


def test_refuses_server_export_beyond_its_size_limit(client, result):
    with pytest.raises(deltaspan.InsufficientCapacityError, match="max_size"):
        result.select_rows().export_on_server("large", max_size=100)
    assert client.list_server_exports() == []
    with pytest.raises(deltaspan.NotFoundError):
        client.cancel_server_export("large")


@pytest.mark.parametrize(
    ("vertices", "weights", "weight_type"),
    [
        ([2**63 - 1, 2**53 + 1, 0, 1], [2**62, 2**62 - 9, 1], "integer"),
        (
            ["a&b +%/", 'Ærø, "x"\n', "007", "=A1"],
            list(map(Decimal, ["0.1", "0.2", "1.25"])),
            "decimal",
        ),
        ([1, 2, 3, 4], [0.1, 0.2, 1e300], "float64"),
    ],
    ids=["64-bit", "text-and-decimal", "float64"],
)
def test_keeps_values_exact(
    cluster, client, snapshot_name, tmp_path, vertices, weights, weight_type
):
    """The graph is first -> second -> third, and unreachable -> first."""
    first, second, third, unreachable = vertices
    frame = pd.DataFrame(
        {
            "source": [first, second, unreachable],
            "target": [second, third, first],
            "weight": weights,
        }
    )
    snapshot = client.load_snapshot(snapshot_name, frame, directed=True)
    assert snapshot.weight_type == weight_type
    result = client.run_sssp(snapshot, first)
    total = weights[0] + weights[1]

    distance = result.get_distance(first, third)
    assert (distance, type(distance)) == (total, type(total))
    assert result.get_summary().distance_sum[0] == weights[0] + total
    assert list_rows(result.get_path(first, third).to_arrow()) == [
        (0, first, second, weights[0], weights[0]),
        (1, second, third, weights[1], total),
    ]
    assert result.get_distance_table([unreachable, third]).to_dict("index") == {
        first: {unreachable: None, third: total}
    }
    assert set(result.get_vertices_within(first, weights[0]).vertex) == {first, second}

    path = tmp_path / "cli.parquet"
    targets_path = tmp_path / "targets.txt"
    targets_path.write_text(f"{third}\n{unreachable}\n")
    cluster.run_command("export", result.job_id, "--targets-file", targets_path, "--output", path)
    expected = {(first, third, total), (first, unreachable, None)}
    assert set(list_rows(pq.read_table(path, page_checksum_verification=True))) == expected
    assert set(duckdb.sql(f"from '{path}'").fetchall()) == expected


def test_manages_jobs_and_snapshots(client, snapshot_name):
    snapshot = client.generate_snapshot(snapshot_name, "transport", scale=12, seed=3)
    assert snapshot_name in [listed.snapshot for listed in client.list_snapshots()]
    job = client.submit_mst(snapshot, idempotency_key=snapshot_name)
    assert client.submit_mst(snapshot, idempotency_key=snapshot_name).job_id == job.job_id
    assert client.get_mst_result(job.job_id).edge_count > 0
    assert job.job_id in [listed.job_id for listed in client.list_jobs()]
    with pytest.raises(deltaspan.InvalidInputError, match="kind mst, not sssp"):
        client.get_sssp_result(job)
    with pytest.raises(deltaspan.ConflictError, match=job.job_id):
        client.delete_snapshot(snapshot)
    with pytest.raises(deltaspan.ConflictError, match="already exists"):
        client.load_snapshot(snapshot_name, "absent.csv")
    client.delete_job(job)
    client.delete_snapshot(snapshot)
    with pytest.raises(deltaspan.NotFoundError):
        client.get_job(job)


def test_times_out_and_cancels(client, result):
    job = client.submit_sssp(result.snapshot, range(1600), delta=1, use_index=False)
    with pytest.raises(deltaspan.WaitTimeoutError, match=job.job_id):
        client.wait_for_job(job, timeout=0)
    client.cancel_job(job)
    with pytest.raises(deltaspan.JobCancelledError):
        client.wait_for_job(job)


@pytest.mark.parametrize(
    ("sources", "message"),
    [
        ([123456], "123456"),
        ([1.0], "float"),
        (pd.DataFrame({0: [5]}), "one column"),
        ([], "source"),
    ],
)
def test_refuses_bad_sources(client, result, sources, message):
    with pytest.raises(deltaspan.InvalidInputError, match=message):
        client.run_sssp(result.snapshot, sources)


def test_empty_filter_does_not_select_all_rows(result):
    assert result.select_rows(targets=[]).to_pandas().shape == (0, 3)
    assert result.get_distance_table([]).shape == (len(SOURCES), 0)
    with pytest.raises(deltaspan.InvalidInputError, match="sources is empty"):
        result.select_rows(sources=[])


def test_draws_progress_bars(cluster, snapshot_name, capsys):
    with deltaspan.Client(cluster.config_path, show_progress=True) as client:
        data = io.BytesIO(format_csv(EDGES[:5]))
        client.run_mst(client.load_snapshot(snapshot_name, data, directed=True)).get_edges()
    output = capsys.readouterr()
    assert output.out == ""
    for text in ("upload: 100%", "complete]", "download: 100%"):
        assert text in output.err
