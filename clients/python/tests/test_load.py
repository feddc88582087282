"""Every kind of input gives the graph that it describes."""

import bz2
import gzip
import io
import lzma
from decimal import Decimal

import duckdb
import networkx as nx
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from graphs import COLUMNS, compute_forest, create_grid_edges, format_csv, list_rows

import deltaspan
from deltaspan.messages import translate_options

EDGES = [(source + 1, target + 1, weight) for source, target, weight in create_grid_edges(6, 1)]
FRAME = pd.DataFrame(EDGES, columns=COLUMNS)
TABLE = pa.Table.from_pandas(FRAME)


def write_file(path, content):
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(content)
    return path


def format_rows(template):
    return "".join(template.format(*edge) for edge in EDGES).encode()


def write_pyarrow_parquet(directory):
    pq.write_table(TABLE, directory / "edges.parquet", row_group_size=7)
    return directory / "edges.parquet"


def write_duckdb_parquet(directory):
    duckdb.from_arrow(TABLE).write_parquet(str(directory / "edges.parquet"), compression="zstd")
    return str(directory / "edges.parquet")


def write_parts(directory):
    write_file(directory / "b.csv.zst", pa.compress(format_csv(EDGES[40:]), "zstd", asbytes=True))
    write_file(directory / "a" / "2.csv.gz", gzip.compress(format_csv(EDGES[20:40])))
    write_file(directory / "a" / "1.csv", format_csv(EDGES[:20]).decode().encode("utf-16"))
    write_file(directory / "_SUCCESS", b"not an edge list")
    write_file(directory / ".b.crc", b"not an edge list")
    return directory


def create_osmnx_frame(_):
    """OSMnx merges the attributes of simplified ways into lists."""
    mixed = [[1, 2], 3] * (len(EDGES) // 2)
    frame = FRAME.set_axis(["u", "v", "length"], axis="columns")
    frame = frame.assign(key=0, osmid=mixed, geometry=object(), tags=[{}] * len(EDGES))
    return frame.set_index(["u", "v", "key"])


def create_polars_frame(_):
    categories = pl.Enum([str(vertex) for vertex in range(40, 0, -1)])
    frame = pl.from_arrow(TABLE).cast({"source": pl.String, "target": pl.String})
    frame = frame.cast({"source": pl.Categorical, "target": categories})
    return frame.with_columns(nested=pl.struct("source"), listed=pl.concat_list("source"))


def create_duckdb_intervals(_):
    columns = "source, target, to_seconds(weight) as duration, interval 1 month as validity"
    return duckdb.from_arrow(TABLE).project(columns)


MATRIX_HEADER = b"%%MatrixMarket matrix coordinate integer general\n36 36 60\n"
INPUT_FACTORIES = {
    "pyarrow-parquet": write_pyarrow_parquet,
    "duckdb-parquet": write_duckdb_parquet,
    "directory": write_parts,
    "dimacs": lambda directory: write_file(directory / "g.gr", format_rows("a {} {} {}\n")),
    "matrix-market": lambda _: io.BytesIO(MATRIX_HEADER + format_rows("{} {} {}\n")),
    "data-frame": lambda _: FRAME.set_axis(FRAME.index[::-1].tolist()).assign(note="ignored"),
    "xz": lambda _: io.BytesIO(lzma.compress(format_csv(EDGES), preset=9)),
    "bzip2": lambda _: io.BytesIO(bz2.compress(format_csv(EDGES))),
    "osmnx": create_osmnx_frame,
    "polars": create_polars_frame,
    "intervals": create_duckdb_intervals,
    "dataset": lambda directory: ds.dataset(write_pyarrow_parquet(directory)),
    "scanner": lambda _: ds.dataset(TABLE).scanner(batch_size=7),
    "list": lambda _: [
        FRAME[:20].set_index(["source", "target"]),
        TABLE[20:40],
        duckdb.from_arrow(TABLE[40:]),
    ],
}


def read_forest(client, snapshot):
    return sorted(list_rows(client.run_mst(snapshot).select_rows().to_arrow()))


@pytest.mark.parametrize("input_kind", INPUT_FACTORIES)
def test_loads_input(client, snapshot_name, tmp_path, input_kind):
    data = INPUT_FACTORIES[input_kind](tmp_path)
    snapshot = client.load_snapshot(snapshot_name, data, directed=False)
    assert (snapshot.vertex_count, snapshot.edge_count) == (36, len(EDGES))
    assert read_forest(client, snapshot) == compute_forest(EDGES)


def test_loads_intervals_as_seconds(client, snapshot_name):
    rows = "(1, 2, interval '1 day 2 minutes'), (2, 3, interval '1 us'), (3, 4, interval '0 s')"
    relation = duckdb.sql(f"from (values {rows}) edges(u, v, duration)")
    snapshot = client.load_snapshot(snapshot_name, relation, directed=True)
    assert client.run_sssp(snapshot, 1).get_distance(1, 4) == Decimal("86520.000001")


@pytest.mark.parametrize("graph_class", [nx.Graph, nx.DiGraph, nx.MultiGraph, nx.MultiDiGraph])
def test_loads_networkx_graph(client, snapshot_name, caplog, graph_class):
    graph = graph_class()
    graph.add_node("isolated")
    for index, (source, target, weight) in enumerate([*EDGES, (1, 2, 0), (36, 1, 10**6)]):
        extras = {"source": "survey", "to": 7, "oneway": False, "osmid": [1] if index else 1}
        graph.add_edge(source, target, length=weight, **extras)
    result = client.run_sssp(client.load_snapshot(snapshot_name, graph), 8)
    distances = {row[1]: row[2] for row in list_rows(result.select_rows().to_arrow())}
    assert distances == nx.single_source_dijkstra_path_length(graph, 8, weight="length")
    assert "left out 1 nodes" in caplog.text


@pytest.mark.parametrize(
    ("message", "expected"),
    [
        ("pass --directed or --undirected", "pass directed=True or directed=False"),
        ("as --id-type integer requires", 'as id_type="integer" requires'),
        (
            "lower --weight-decimals, or --weight-decimals N.",
            "lower weight_decimals, or weight_decimals=N.",
        ),
        ("--weight-decimals selects it", "weight_decimals selects it"),
        ("pass --decimal-separator ',' if", 'pass decimal_separator="," if'),
        ("--columns source=NAME,edge_id=-;", 'columns={"source": "NAME", "edge_id": None};'),
        ("--directed --direction-values no=both", 'directed=True direction_values={"no": "both"}'),
        ("as in --columns u,v,w", 'as in columns=["u", "v", "w"]'),
        ("id '--directed' and --export-dir DIR", "id '--directed' and --export-dir DIR"),
    ],
)
def test_translates_options(message, expected):
    assert translate_options(message) == expected


def test_names_python_options_in_errors(client, snapshot_name):
    with pytest.raises(deltaspan.InvalidInputError, match="pass directed=True or directed=False"):
        client.load_snapshot(snapshot_name, FRAME)


def test_loads_from_import_directory(cluster, client, snapshot_name):
    write_file(cluster.import_directory / "edges.csv", format_csv(EDGES))
    snapshot = client.load_snapshot(snapshot_name, "edges.csv", directed=False, server_side=True)
    assert read_forest(client, snapshot) == compute_forest(EDGES)


def test_passes_load_options(client, snapshot_name, caplog):
    frame = pd.DataFrame({"von": ["7"], "nach": ["8"], "km": [1.0], "a,b": [0.125]})
    snapshot = client.load_snapshot(
        snapshot_name,
        frame,
        directed=True,
        columns={"source": "von", "target": "nach", "weight": "a,b"},
        id_type="text",
        weight_decimals=2,
    )
    assert snapshot.directed
    assert read_forest(client, snapshot) == [(0, "7", "8", Decimal("0.13"))]
    assert snapshot.notes[0] in caplog.text


def test_reports_bad_row_with_file_and_line(client, snapshot_name, tmp_path):
    path = write_file(tmp_path / "roads.csv", b"source,target,weight\n1,2,3\n2,3,n/a\n")
    with pytest.raises(deltaspan.InvalidInputError, match=r"roads\.csv, line 3") as raised:
        client.load_snapshot(snapshot_name, path, directed=True)
    assert raised.value.job.state == "failed"
    with pytest.raises(deltaspan.NotFoundError, match=snapshot_name):
        client.get_snapshot(snapshot_name)


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (FRAME.assign(weight=FRAME.weight.where(FRAME.index != 4)), "DataFrame, row 5"),
        (FRAME.assign(weight=object()), "uses the column 'weight', which must hold only"),
        (duckdb.sql("select 1 u, 2 v, interval 1 month as time"), "an interval has months"),
        (nx.grid_2d_graph(2, 2).to_directed(), "convert_node_labels_to_integers"),
        (nx.DiGraph([(1, "1")]), "print differently"),
        (nx.path_graph(2), "needs directed=False"),
        ("s3://bucket/edges", "s3://bucket/edges is a URL"),
        (io.StringIO("1,2,3"), "text mode"),
        (EDGES, "not tuple"),
    ],
)
def test_refuses_bad_data(client, snapshot_name, data, message):
    with pytest.raises(deltaspan.InvalidInputError, match=message):
        client.load_snapshot(snapshot_name, data, directed=True)


def test_refuses_bad_paths(client, snapshot_name, tmp_path):
    with pytest.raises(FileNotFoundError, match=r"absent\.csv"):
        client.load_snapshot(snapshot_name, tmp_path / "absent.csv", directed=True)
    with pytest.raises(deltaspan.InvalidInputError, match="no input files"):
        client.load_snapshot(snapshot_name, tmp_path, directed=True)
    (tmp_path / "_delta_log").mkdir()
    with pytest.raises(deltaspan.InvalidInputError, match="Delta Lake"):
        client.load_snapshot(snapshot_name, tmp_path, directed=True)
