"""Python objects and local files load as exactly one graph, or are refused."""

import os
from array import array
from datetime import timedelta
from decimal import Decimal
from functools import partial

import duckdb
import networkx as nx
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest

import deltaspan
from deltaspan import loading
from deltaspan.parts import PartFiles
from deltaspan.tables import write_parquet


def create_graph(weights):
    return nx.DiGraph([(index + 5, index + 6, {"weight": w}) for index, w in enumerate(weights)])


def create_frame(weights):
    sources = range(5, 5 + len(weights))
    return pd.DataFrame(
        {"source": sources, "target": 1, "weight": pd.Series(weights, dtype=object)}
    )


def read_column(client, snapshot, name):
    return client.select_edges(snapshot).to_arrow().sort_by("edge_id")[name].to_pylist()


@pytest.mark.parametrize("create_input", [create_graph, create_frame])
@pytest.mark.parametrize(
    "weights",
    [[timedelta(minutes=1), 90], [np.timedelta64(1, "m"), 90], [1.5, False], [1.5, np.True_]],
)
def test_refuses_weights_of_different_kinds(client, snapshot_name, create_input, weights):
    with pytest.raises(deltaspan.InvalidInputError, match=r"column 'weight'.*mixes the types"):
        client.load_snapshot(snapshot_name, create_input(weights), directed=True)


@pytest.mark.parametrize("create_input", [create_graph, create_frame])
@pytest.mark.parametrize(
    ("weights", "expected"),
    [
        ([np.float16(2.5), 1], ["2.5", "1"]),
        ([np.float32(0.1), 0.2], ["0.1", "0.2"]),
        ([np.float32(0.1), float("nan")], ["0.1"]),
        ([timedelta(seconds=2), pd.Timedelta(1_000_000_001, "ns")], ["2", "1.000000001"]),
    ],
)
def test_keeps_every_digit_of_mixed_scalars(client, snapshot_name, create_input, weights, expected):
    snapshot = client.load_snapshot(
        snapshot_name, create_input(weights), directed=True, skip_missing_weights=True
    )
    assert read_column(client, snapshot, "weight") == list(map(Decimal, expected))


def test_refuses_intervals_beside_numbers(client, snapshot_name):
    relation = duckdb.sql("select 1 u, 2 v, interval 90 minute as cost, 90 as reverse_cost")
    with pytest.raises(deltaspan.InvalidInputError, match="all weight columns as durations"):
        client.load_snapshot(snapshot_name, relation)


def test_refuses_dataset_of_dated_partitions(client, snapshot_name, tmp_path):
    table = pa.table({"u": [1, 1], "v": [2, 2], "km": [8, 9], "day": [1, 2]})
    ds.write_dataset(
        table, tmp_path, format="parquet", partitioning=["day"], partitioning_flavor="hive"
    )
    dataset = ds.dataset(tmp_path, partitioning="hive")
    for data in (dataset, dataset.scanner()):
        with pytest.raises(deltaspan.InvalidInputError, match=r"day=\*.*all_partitions"):
            client.load_snapshot(snapshot_name, data, directed=True)
    snapshot = client.load_snapshot(
        snapshot_name, dataset.filter(ds.field("day") == 2), directed=True
    )
    assert read_column(client, snapshot, "weight") == [9]


def replace_part(directory):
    """Keeps the size and the modification time, as ``cp -p`` and ``rsync`` can."""
    status = (directory / "a").stat()
    (directory / ".new").write_text("1,2,4\n")
    os.utime(directory / ".new", ns=(status.st_atime_ns, status.st_mtime_ns))
    (directory / ".new").replace(directory / "a")


def add_part(directory):
    (directory / "b").write_text("2,3,4\n")


@pytest.mark.parametrize("change_directory", [replace_part, add_part])
def test_refuses_directory_that_changes_during_upload(
    client, snapshot_name, tmp_path, monkeypatch, change_directory
):
    upload_files = loading.upload_files

    def change_and_upload(*arguments):
        change_directory(tmp_path)
        return upload_files(*arguments)

    (tmp_path / "a").write_text("1,2,3\n")
    monkeypatch.setattr(loading, "upload_files", change_and_upload)
    with pytest.raises(deltaspan.InvalidInputError, match="changed during the load"):
        client.load_snapshot(snapshot_name, tmp_path, directed=True)


@pytest.mark.parametrize("weight", [Decimal("1.125"), np.float32(1.125)])
def test_mixed_scalars_ignore_the_decimal_separator(client, snapshot_name, weight):
    frame = create_frame([weight, Decimal("2.250"), 4, 1.5e-7])
    snapshot = client.load_snapshot(snapshot_name, frame, directed=True, decimal_separator=",")
    expected = ["1.125", "2.25", "4", "1.5e-7"]
    assert read_column(client, snapshot, "weight") == list(map(Decimal, expected))


def test_mixed_scalars_keep_their_spelling_as_ids(client, snapshot_name):
    sources = pd.Series([Decimal("1.125"), 2], dtype=object)
    frame = pd.DataFrame({"u": sources, "v": ["2", "1.125"], "weight": 1})
    snapshot = client.load_snapshot(snapshot_name, frame, directed=True, id_type="text")
    assert read_column(client, snapshot, "source") == ["1.125", "2"]


def test_graph_beside_a_table_keeps_its_endpoints(client, snapshot_name):
    frame = pd.DataFrame({"from": [1], "to": [2], "weight": 3})
    base = client.load_snapshot(snapshot_name, frame, directed=True)
    name = snapshot_name + "-derived"
    graph = nx.DiGraph([(4, 3, {"weight": 7, "from": 3, "to": 4})])
    with pytest.raises(deltaspan.InvalidInputError, match="source"):
        client.derive_snapshot(base, name, add_edges=[graph, frame])
    with pytest.raises(deltaspan.InvalidInputError, match="would be read as an endpoint"):
        client.derive_snapshot(
            base, name, add_edges=[graph, frame], columns={"source": "from", "target": "to"}
        )
    items = [graph, create_frame([1])]
    columns = {"source": "source", "target": "target", "direction": None}
    derived = client.derive_snapshot(base, name, add_edges=items, columns=columns)
    assert read_column(client, derived, "source") == [1, 4, 5]


def test_refuses_graph_attributes_that_the_base_used_as_endpoints(client, snapshot_name):
    frame = pd.DataFrame({"u": [1], "v": [2], "weight": 3, "source": 70, "target": 80})
    columns = {"source": "u", "target": "v"}
    base = client.load_snapshot(snapshot_name, frame, directed=True, columns=columns)
    graph = nx.DiGraph([(4, 3, {"weight": 7, "u": 3, "v": 4})])
    with pytest.raises(deltaspan.InvalidInputError, match="may be read as an endpoint"):
        client.derive_snapshot(base, snapshot_name + "-derived", add_edges=[graph, frame])


def test_refuses_graph_attribute_that_the_base_used_as_direction(client, snapshot_name):
    frame = create_frame([3]).assign(einbahn="yes")
    columns = {"direction": "einbahn"}
    base = client.load_snapshot(snapshot_name, frame, directed=True, columns=columns)
    items = [nx.DiGraph([(4, 3, {"weight": 7, "einbahn": "no"})]), frame]
    columns = {"source": "source", "target": "target"}
    with pytest.raises(deltaspan.InvalidInputError, match="set direction in columns"):
        client.derive_snapshot(base, snapshot_name + "-derived", add_edges=items, columns=columns)


@pytest.mark.parametrize("id_type", [pa.string(), pa.string_view()])
def test_bounds_row_groups_of_long_ids(tmp_path, id_type):
    ids = pa.array([f"{index:01000}" for index in range(40_000)], id_type)
    path = tmp_path / "edges.parquet"
    write_parquet("edges", pa.table({"source": ids}), path, PartFiles(False, False))
    metadata = pq.read_metadata(path)
    sizes = [metadata.row_group(index).total_byte_size for index in range(metadata.num_row_groups)]
    assert (len(sizes), max(sizes) < 17 << 20) == (4, True)
    assert pq.read_table(path)["source"].to_pylist() == ids.to_pylist()


def test_checks_partition_keys_against_the_columns(client, snapshot_name, tmp_path):
    frame = create_frame([1, 2]).assign(travel_direction=["both", "forward"], oneway=["yes", "no"])
    frame.drop(columns="travel_direction").to_parquet(tmp_path / "a", partition_cols=["oneway"])
    with pytest.raises(deltaspan.InvalidInputError, match="partition key 'oneway'"):
        client.load_snapshot(snapshot_name, ds.dataset(tmp_path / "a"), directed=True)
    # Polars keeps the key in each file.
    pl.from_pandas(frame.drop(columns="oneway")).write_parquet(
        tmp_path / "b", partition_by="travel_direction"
    )
    snapshot = client.load_snapshot(snapshot_name, tmp_path / "b", directed=True)
    assert read_column(client, snapshot, "reverse_weight") == [1, None]


def test_reads_the_keyless_partitions_that_a_dataset_names(client, snapshot_name, tmp_path):
    table = pa.table({"u": [1, 2], "v": [2, 3], "km": [8, 9], "oneway": ["yes", "no"]})
    ds.write_dataset(table, tmp_path, format="parquet", partitioning=["oneway"])
    dataset = ds.dataset(tmp_path, partitioning=["oneway"])
    snapshot = client.load_snapshot(snapshot_name, dataset, directed=True)
    assert read_column(client, snapshot, "reverse_weight") == [9, None]


@pytest.mark.parametrize(
    ("values", "partitioning"),
    [(["yes", "no"], ["toll"]), (["no", "se"], None), (["0", "1"], None), (["no", "no"], None)],
)
def test_loads_ordinary_keyless_directories(client, snapshot_name, tmp_path, values, partitioning):
    table = pa.table({"u": [1, 2], "v": [2, 3], "km": [8, 9], "key": values})
    ds.write_dataset(table, tmp_path, format="parquet", partitioning=["key"])
    dataset = ds.dataset(tmp_path, partitioning=partitioning)
    assert client.load_snapshot(snapshot_name, dataset, directed=True).edge_count == 2


@pytest.mark.parametrize("reader_class", [pq.ParquetDataset, pq.ParquetFile])
def test_refuses_a_parquet_reader_by_name(client, snapshot_name, tmp_path, reader_class):
    create_frame([1, 2]).to_parquet(tmp_path / "a")
    with pytest.raises(deltaspan.InvalidInputError, match=f"not {reader_class.__name__}"):
        client.load_snapshot(snapshot_name, reader_class(tmp_path / "a"), directed=True)


def test_ignores_a_struct_of_string_views(client, snapshot_name):
    frame = pl.from_pandas(create_frame([1] * 2000))
    frame = frame.with_columns(tags=pl.struct(name=pl.col("source").cast(pl.String)))
    assert client.load_snapshot(snapshot_name, frame, directed=True).edge_count == 2000


@pytest.mark.parametrize("arguments", [{"n": 3, "hours": 2}, {"hours": 1.5}, {}, {"hour": 2}])
def test_refuses_multiple_of_a_date_offset(client, snapshot_name, arguments):
    frame = create_frame([pd.DateOffset(**arguments)])
    with pytest.raises(deltaspan.InvalidInputError, match="convert it to a Timedelta"):
        client.load_snapshot(snapshot_name, frame, directed=True)


def test_refuses_total_row_of_a_frame(client, snapshot_name):
    frame = pd.DataFrame({"u": range(1, 9), "v": range(2, 10), "km": 1.5})
    frame.loc["Total"] = frame.sum()
    labelled = pd.DataFrame({"u": ["1", "2", "Total"], "v": [2, 3, 5], "km": [4, 5, 9]})
    for table in (frame, labelled):
        with pytest.raises(deltaspan.InvalidInputError, match="the row is a total"):
            client.load_snapshot(snapshot_name, table, directed=True)


@pytest.mark.parametrize(
    ("name", "first", "other", "role"),
    [("direction", "NB", "both", "direction"), ("id", "e1", "7", "edge_id")],
)
def test_holds_an_ignored_column_to_its_kind(client, snapshot_name, name, first, other, role):
    frame = create_frame([1] * 200).assign(**{name: [first, None] * 100})
    snapshot = client.load_snapshot(snapshot_name, frame, directed=True)
    assert f"ignored: '{name}'" in snapshot.notes[-1]
    frame.loc[150, name] = other
    with pytest.raises(deltaspan.InvalidInputError, match=f'row 151: .*"{role}": None'):
        client.load_snapshot(f"{snapshot_name}-mixed", frame, directed=True)


def test_table_beside_a_graph_keeps_the_endpoints_of_its_base(client, snapshot_name):
    frame = pd.DataFrame({"u": [1], "v": [2], "weight": 3})
    options = {"directed": True, "columns": {"source": "v", "target": "u"}}
    graph = create_graph([7])
    name = snapshot_name + "-derived"
    wide_frame = frame.assign(source=70, target=80)
    base = client.load_snapshot(snapshot_name + "-wide", wide_frame, **options)
    with pytest.raises(deltaspan.InvalidInputError, match="did not use 'source'"):
        client.derive_snapshot(base, name, add_edges=[graph, wide_frame])
    base = client.load_snapshot(snapshot_name, frame, **options)
    derived = client.derive_snapshot(base, name, add_edges=[graph, frame])
    assert read_column(client, derived, "source") == [2, 5, 2]


@pytest.mark.parametrize(
    "create_column", [pd.Series, pl.Series, pa.array, np.array, list, partial(array, "f")]
)
def test_refuses_removals_that_float32_has_rounded(client, snapshot_name, create_column):
    frame = create_frame([7, 3, 4]).assign(edge_id=[2**24 - 1, 20_000_000, 20_000_001])
    base = client.load_snapshot(snapshot_name, frame, directed=True)
    name = snapshot_name + "-derived"
    ids = frame["edge_id"].to_numpy(np.float32)
    with pytest.raises(deltaspan.InvalidInputError, match="float32 id of 2"):
        client.derive_snapshot(base, name, remove_edges=create_column(ids[2:]))
    derived = client.derive_snapshot(base, name, remove_edges=create_column(ids[:1]))
    assert read_column(client, derived, "weight") == [3, 4]


def test_removes_ids_of_a_type_that_numpy_lacks(client, snapshot_name):
    base = client.load_snapshot(snapshot_name, create_frame([7, 3, 4]), directed=True)
    ids = pl.Series([1], dtype=pl.Int128)
    derived = client.derive_snapshot(base, snapshot_name + "-derived", remove_edges=ids)
    assert read_column(client, derived, "weight") == [7, 4]


@pytest.mark.parametrize("create_column", [pd.Series, pd.Index])
def test_refuses_removals_under_the_name_of_an_ignored_key(client, snapshot_name, create_column):
    frame = create_frame([7, 3, 4]).assign(osmid=[1, 2, 3])
    base = client.load_snapshot(snapshot_name, frame, directed=True)
    name = snapshot_name + "-derived"
    ids = create_column([1], name="osmid")
    with pytest.raises(deltaspan.InvalidInputError, match="'# osmid' may be a header"):
        client.derive_snapshot(base, name, remove_edges=ids)
    for index, (values, expected) in enumerate([([1], [7, 4]), ([0, 2, 1], []), ([], [7, 3, 4])]):
        ids = create_column(values, name="closed edges")
        derived = client.derive_snapshot(
            base, f"{name}-{index}", remove_edges=ids, add_edges=create_frame([9])
        )
        assert read_column(client, derived, "weight") == [*expected, 9]


def test_graph_does_not_hide_the_direction_of_a_table(client, snapshot_name):
    frame = create_frame([5]).assign(oneway=False)
    graph = create_graph([3])
    with pytest.raises(deltaspan.InvalidInputError, match="column for the direction"):
        client.load_snapshot(snapshot_name, [graph, frame])
    graph.edges[5, 6]["oneway"] = False
    with pytest.raises(deltaspan.InvalidInputError, match="attribute 'oneway'"):
        client.load_snapshot(snapshot_name, [graph, frame])
    snapshot = client.load_snapshot(snapshot_name, [graph, frame], columns={"direction": None})
    assert read_column(client, snapshot, "weight") == [3, 5]


@pytest.mark.parametrize("label", ["edge_id", "id", "source"])
def test_refuses_range_index_of_arrow_table(client, snapshot_name, label):
    frame = create_frame([7, 3]).drop(columns=label, errors="ignore")
    table = pa.table(frame.set_axis(pd.RangeIndex(10, 12, name=label))).sort_by("weight")
    for edges in (table, ds.dataset(table), ds.dataset(table).scanner()):
        with pytest.raises(deltaspan.InvalidInputError, match=f"'{label}'.*preserve_index=True"):
            client.load_snapshot(snapshot_name, edges, directed=True)


def test_loads_arrow_table_with_unambiguous_index(client, snapshot_name):
    frame = create_frame([7, 3]).set_axis(pd.RangeIndex(10, 12, name="edge_id"))
    cases = [
        (pa.Table.from_pandas(frame, preserve_index=True), None, [7, 3]),
        (pa.table(frame), {"edge_id": None}, [3, 7]),
        (pa.table(frame.rename_axis("note")), None, [3, 7]),
    ]
    for index, (table, columns, expected) in enumerate(cases):
        snapshot = client.load_snapshot(
            f"{snapshot_name}-{index}", table.sort_by("weight"), directed=True, columns=columns
        )
        assert read_column(client, snapshot, "weight") == expected


def assert_selected_edges_load_alike(client, snapshot, directory):
    rows = client.select_edges(snapshot)
    table, frame = rows.to_arrow(), rows.to_pandas()
    assert table.column_names == list(frame) == ["edge_id", "source", "target", "weight"]
    assert len(table) == snapshot.edge_count
    pq.write_table(table, directory / "table.parquet")
    frame.to_parquet(directory / "frame.parquet")
    rows.export_file(directory / "rows.csv")
    inputs = [table, frame.sort_values("weight"), *sorted(directory.iterdir())]
    for index, edges in enumerate(inputs):
        reloaded = client.load_snapshot(f"{snapshot.snapshot}-{index}", edges, directed=True)
        assert reloaded.weight_type == snapshot.weight_type, edges
        assert reloaded.exact_sums == snapshot.exact_sums, edges


def test_selected_edges_of_short_doubles_keep_their_arithmetic(client, snapshot_name, tmp_path):
    base = client.load_snapshot(snapshot_name, create_frame([0.1, 0.1 + 0.2]), directed=True)
    derived = client.derive_snapshot(base, snapshot_name + "-derived", remove_edges=[1])
    assert_selected_edges_load_alike(client, derived, tmp_path)


def test_format_marker_does_not_apply_to_weights_of_another_type(client, snapshot_name):
    base = client.load_snapshot(snapshot_name, create_frame([0.1, 0.1 + 0.2]), directed=True)
    derived = client.derive_snapshot(base, snapshot_name + "-derived", remove_edges=[1])
    frame = client.select_edges(derived).to_pandas()
    marked = client.load_snapshot(snapshot_name + "-marked", frame, directed=True)
    assert any("stored as float64" in note for note in marked.notes)
    for index, weight in enumerate([Decimal("0.1"), 2**53 + 1]):
        frame["weight"] = [weight]
        snapshot = client.load_snapshot(f"{snapshot_name}-{index}", frame, directed=True)
        assert read_column(client, snapshot, "weight") == [weight]


def test_selected_decimals_without_headroom_keep_their_arithmetic(client, snapshot_name, tmp_path):
    edges = create_frame(["12345678.123456789"] * 1000)
    snapshot = client.load_snapshot(snapshot_name, edges, directed=True, weight_decimals=9)
    assert_selected_edges_load_alike(client, snapshot, tmp_path)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_export_of_short_doubles_keeps_their_arithmetic(client, snapshot_name, tmp_path, suffix):
    frame = pd.DataFrame({"u": [1, 2, 3], "v": [2, 3, 1], "km": [0.1, 0.2, 0.1 + 0.2]})
    base = client.load_snapshot(snapshot_name, frame, directed=True)
    derived = client.derive_snapshot(base, snapshot_name + "-derived", remove_edges=[2])
    path = client.export_snapshot(derived, tmp_path / f"edges.{suffix}")
    reloaded = client.load_snapshot(snapshot_name + "-reloaded", path, directed=True)
    assert (reloaded.weight_type, reloaded.exact_sums) == ("float64", True)
    assert read_column(client, reloaded, "weight") == [0.1, 0.2]
    # Long doubles need no marker.
    assert "float64" not in client.export_snapshot(base, tmp_path / "base.csv").read_text()
