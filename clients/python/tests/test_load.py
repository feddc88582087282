"""Every kind of input gives the graph that it describes."""

import gzip
import io
from decimal import Decimal

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from graphs import COLUMNS, compute_forest, create_grid_edges, format_csv, list_rows

import deltaspan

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


MATRIX_HEADER = b"%%MatrixMarket matrix coordinate integer general\n36 36 60\n"
INPUT_FACTORIES = {
    "pyarrow-parquet": write_pyarrow_parquet,
    "duckdb-parquet": write_duckdb_parquet,
    "directory": write_parts,
    "dimacs": lambda directory: write_file(directory / "g.gr", format_rows("a {} {} {}\n")),
    "matrix-market": lambda _: io.BytesIO(MATRIX_HEADER + format_rows("{} {} {}\n")),
    "data-frame": lambda _: FRAME.set_axis(FRAME.index[::-1].tolist()).assign(note="ignored"),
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
        (FRAME.assign(geometry=object()), "column geometry"),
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
