"""Every kind of table that Python sends as a file, with the defects of docs/input.md."""

import datetime
import decimal
import uuid

import duckdb
import fastparquet
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import deltaspan

ROADS = pd.DataFrame(
    {
        "edge_id": [11, 12, 13],
        "source": [1, 2, 3],
        "target": [2, 3, 4],
        "minutes": [5, 7, 9],
        "toll": [1, 2, 3],
    }
)
JUNCTIONS = pd.DataFrame({"vertex": [1, 2, 3, 4], "lon": [1, 2, 3, 4], "lat": [48] * 4})

# By kind: the lines of the clean table, a competing column, and the option that settles it.
TABLES = {
    "edges": (["u,v,minutes", "1,2,400", "2,3,1250"], "km", {"columns": {"weight": "minutes"}}),
    "add_edges": (
        ["source,target,toll,minutes", "4,5,1,400", "5,6,2,1250"],
        "weight",
        {"columns": {"weight": "minutes"}},
    ),
    "update_weights": (
        ["edge_id,minutes", "11,400", "12,1250"],
        "weight",
        {"columns": {"weight": "minutes"}},
    ),
    "remove_edges": (["id", "12", "13"], "road_id", {"columns": {"edge_id": "id"}}),
    "update_attributes": (
        ["id,toll", "11,400", "12,1250"],
        "link_id",
        {"columns": {"edge_id": "id"}},
    ),
    "vertices": (
        ["id,lon,lat", "2,7.5,50.5", "3,8.5,51.5"],
        "osm_id",
        {"vertex_columns": {"vertex": "id"}},
    ),
    "demands": (
        ["depot,customer,tons", "1,3,400", "1,4,1250"],
        "nearest_node",
        {"columns": {"source": "depot", "vertex": "customer"}},
    ),
}


def create_name():
    return f"graph-{uuid.uuid4().hex[:12]}"


@pytest.fixture(scope="module")
def base(client):
    return client.load_snapshot(
        create_name(), ROADS, directed=False, attributes=["toll"], vertices=JUNCTIONS
    )


@pytest.fixture
def read_table(client, base, tmp_path):
    def read_text(kind, text, **options):
        path = tmp_path / "table.csv"
        path.write_text(text)
        if kind == "demands":
            return client.run_sssp(base, [1]).get_edge_flows(path, **options).to_csv()
        if kind == "edges":
            snapshot = client.load_snapshot(create_name(), path, directed=False, **options)
            return client.run_sssp(snapshot, [1]).select_rows().to_pandas().to_csv()
        snapshot = client.derive_snapshot(base, create_name(), **{kind: path}, **options)
        rows = client.run_sssp(snapshot, [1]).select_rows(sum_attributes=["toll"], geometry=True)
        return rows.to_pandas().to_csv()

    return read_text


def join_lines(lines, prefixes=("", "", ""), suffixes=("", "", "")):
    return "".join(f"{a}{b}{c}\n" for a, b, c in zip(prefixes, lines, suffixes, strict=True))


@pytest.mark.parametrize("kind", TABLES)
def test_refuses_each_defect_with_an_option_that_helps(read_table, kind):
    lines, competing_name, column_option = TABLES[kind]
    clean = join_lines(lines)
    expected = read_table(kind, clean)
    assert read_table(kind, join_lines(lines, prefixes=("name,", "a,", "#2 b,"))) == expected
    defects = [
        (join_lines(lines, suffixes=(",name", ",a", "")).strip(), {"allow_missing_newline": True}),
        (join_lines(lines, prefixes=("name,", "a,", "Relais Total,")), {"keep_totals": True}),
        (f"{lines[1]}\n{clean}", {"skip_lines": 1}),
        (join_lines(lines, suffixes=(f",{competing_name}", ",1", ",2")), column_option),
    ]
    if "1250" in clean:
        text = clean.replace(",", ";").replace("1250", "1.250")
        defects.append((text, {"decimal_separator": ","}))
    for text, option in defects:
        (option_name,) = option
        with pytest.raises(deltaspan.InvalidInputError, match=option_name.replace("_", "[-_]")):
            read_table(kind, text)
        assert read_table(kind, text, **option) == expected


def test_attributes_keep_being_durations_or_numbers(client, base):
    durations = pd.DataFrame({"edge_id": [11], "toll": pd.to_timedelta([90], unit="s")})
    with pytest.raises(deltaspan.InvalidInputError, match="toll is a duration"):
        client.derive_snapshot(base, create_name(), update_attributes=durations)
    edges = ROADS.assign(toll=pd.to_timedelta(ROADS["toll"], unit="s"))
    timed = client.load_snapshot(create_name(), edges, directed=False, attributes=["toll"])
    timed = client.derive_snapshot(timed, create_name(), update_attributes=durations)
    with pytest.raises(deltaspan.InvalidInputError, match="toll has no unit"):
        client.derive_snapshot(timed, create_name(), update_attributes=durations.assign(toll=2))


@pytest.mark.parametrize("writer", ["pyarrow", "polars", "duckdb"])
def test_snap_keeps_the_types_of_parquet_columns(cluster, base, tmp_path, writer):
    time = datetime.datetime(2026, 5, 1, 12, 30)
    points = pa.table(
        {
            "site": ["1.10", "1.1", ""],
            "lon": pa.array([1.0, 2.0, 60.0], pa.float32()),
            "lat": [48.0, 48.0, 10.0],
            "count": pa.array([1, None, 255], pa.uint8()),
            "price": [decimal.Decimal("12345678901234567890.10")] * 3,
            "is_open": [True, False, None],
            "day": [time.date()] * 3,
            "time": pa.array([time] * 3, pa.timestamp("us", "Europe/Paris")),
            "wait": pa.array([60, 61, 62], pa.duration("ms")),
            "tags": [["a", "b"], [], None],
            "address": [{"vertex": 1, "street": "a"}] * 3,
        }
    )
    path = tmp_path / "points.parquet"
    if writer == "pyarrow":
        pq.write_table(points, path, row_group_size=2, write_page_index=True)
    elif writer == "polars":
        pl.DataFrame(points).write_parquet(path)
    else:
        # Polars cannot read the intervals that DuckDB writes.
        duckdb.from_arrow(points.drop_columns("wait")).write_parquet(str(path))
    expected = pq.read_table(path)
    # The second run replaces the columns of the first.
    for name in ("first", "second"):
        output = tmp_path / f"{name}.parquet"
        cluster.run_command(
            "snap", base.snapshot, path, "--max-snap-distance=9", "--output", output
        )
        actual = pq.read_table(output)
        assert actual.drop_columns(["vertex", "snap_distance"]).equals(expected)
        assert actual["vertex"].to_pylist() == [1, 2, None]
        assert pl.read_parquet(output)["vertex"].to_list() == [1, 2, None]
        assert duckdb.read_parquet(str(output))["vertex"].fetchall() == [(1,), (2,), (None,)]
        frame = fastparquet.ParquetFile(output).to_pandas(["site", "snap_distance"])
        assert frame["snap_distance"].isna().tolist() == [False, False, True]
        path = output
    assert ",2026-05-01,2026-05-01T12:30:00Z," in cluster.run_command(
        "snap", base.snapshot, path, "--output=-"
    )


def test_snap_writes_durations_as_seconds_and_int96_as_timestamps(cluster, base, tmp_path):
    points = pa.table(
        {
            "lon": [1.0],
            "lat": [48.0],
            "wait": pa.array([90_500], pa.duration("ms")),
            "time": [datetime.datetime(2026, 5, 1, 12, 30)],
        }
    )
    path = tmp_path / "points.parquet"
    pq.write_table(points, path, use_deprecated_int96_timestamps=True)
    output = cluster.run_command("snap", base.snapshot, path, "--output=-")
    assert "1.0,48.0,90.5,2026-05-01T12:30:00,1," in output


@pytest.mark.parametrize("vertex_type", ["string", "category"])
def test_snap_removes_the_pandas_types_of_replaced_columns(cluster, base, tmp_path, vertex_type):
    points = pd.DataFrame(
        {"lon": [2.0], "lat": [48.0], "count": [3], "vertex": ["A"], "snap_distance": [1.0]}
    )
    path, output = tmp_path / "points.parquet", tmp_path / "snapped.parquet"
    points.astype({"count": "Int64", "vertex": vertex_type}).to_parquet(path)
    cluster.run_command("snap", base.snapshot, path, "--output", output)
    for engine in ("pyarrow", "fastparquet"):
        frame = pd.read_parquet(output, engine=engine)
        assert frame["vertex"].tolist() == [2]
        assert frame["count"].dtype == "Int64"
