"""The nodes read from a Parquet file what pyarrow reads, for every codec and encoding."""

import itertools
import random
import struct
import subprocess
from decimal import Decimal

import duckdb
import fastparquet
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import LAUNCHER
from graphs import list_rows

CODECS = ["none", "snappy", "gzip", "zstd", "lz4", "brotli"]
INTEGER_ENCODINGS = ["PLAIN", "DELTA_BINARY_PACKED", "BYTE_STREAM_SPLIT"]
BINARY_ENCODINGS = ["PLAIN", "DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"]
ENCODINGS_BY_WEIGHT_TYPE = {
    pa.int32(): INTEGER_ENCODINGS,
    pa.int64(): INTEGER_ENCODINGS,
    pa.float32(): ["PLAIN", "BYTE_STREAM_SPLIT"],
    pa.float64(): ["PLAIN", "BYTE_STREAM_SPLIT"],
    pa.decimal128(30, 2): ["PLAIN", "BYTE_STREAM_SPLIT", "DELTA_BYTE_ARRAY"],
    pa.string(): BINARY_ENCODINGS,
}


def create_table(generator, weight_type):
    """Small and repetitive pages are the ones that a decoder may take for another format."""
    row_count = generator.randrange(1, generator.choice([8, 40, 40, 300]))
    limit = 2 ** generator.randrange(1, 20)
    columns = {
        name: [generator.randrange(limit) for _ in range(row_count)]
        for name in ("source", "target", "weight")
    }
    weights = pa.array([None if generator.random() < 0.05 else w for w in columns["weight"]])
    return pa.table(columns | {"weight": weights.cast(pa.int64()).cast(weight_type)})


def write_pyarrow_files(generator, paths, _):
    for weight_type, encodings in ENCODINGS_BY_WEIGHT_TYPE.items():
        for codec, version, encoding in itertools.product(
            CODECS, ["1.0", "2.0"], [None, *encodings]
        ):
            pq.write_table(
                create_table(generator, weight_type),
                next(paths),
                compression=codec,
                data_page_version=version,
                use_dictionary=encoding is None,
                column_encoding=encoding
                and {"source": generator.choice(INTEGER_ENCODINGS), "weight": encoding},
                data_page_size=generator.choice([50, 1 << 20]),
                write_batch_size=7,
                row_group_size=100,
                write_page_index=generator.random() < 0.5,
                write_page_checksum=generator.random() < 0.5,
            )


def write_duckdb_and_polars_files(generator, paths, _):
    for codec, weight_type in itertools.product(CODECS, ENCODINGS_BY_WEIGHT_TYPE):
        name = codec.replace("none", "uncompressed")
        pl.from_arrow(create_table(generator, weight_type)).write_parquet(
            next(paths), compression=name
        )
        options = f"compression {name}, parquet_version {generator.choice(['v1', 'v2'])}"
        duckdb.from_arrow(create_table(generator, weight_type)).query(
            "edges", f"copy edges to '{next(paths)}' ({options})"
        )


def write_fastparquet_files(generator, paths, monkeypatch):
    codecs = [None, "SNAPPY", "GZIP", "ZSTD", "LZ4", "LZ4_RAW", "BROTLI"]
    for codec, version, _ in itertools.product(codecs, [1, 2], range(3)):
        monkeypatch.setattr(fastparquet.writer, "DATAPAGE_VERSION", version)
        frame = create_table(generator, pa.float64()).to_pandas()
        fastparquet.write(str(next(paths)), frame, compression=codec)


def frame_like_hadoop(page, **_):
    block = pa.compress(bytes(page), "lz4_raw", asbytes=True)
    return struct.pack(">II", len(bytes(page)), len(block)) + block


def write_hadoop_lz4_files(generator, paths, monkeypatch):
    monkeypatch.setitem(fastparquet.compression.compressions, "LZ4", frame_like_hadoop)
    for index in range(300):
        table = create_table(generator, pa.float64())
        frame = table.to_pandas().fillna(1).astype({"weight": "int32" if index % 2 else "float64"})
        fastparquet.write(str(next(paths)), frame, compression="LZ4", has_nulls=index % 3 == 0)


@pytest.mark.parametrize(
    "write_files",
    [
        write_pyarrow_files,
        write_duckdb_and_polars_files,
        write_fastparquet_files,
        write_hadoop_lz4_files,
    ],
)
def test_reads_what_pyarrow_reads(client, snapshot_name, tmp_path, monkeypatch, write_files):
    paths = (tmp_path / f"{index:04}.parquet" for index in itertools.count())
    write_files(random.Random(1), paths, monkeypatch)
    rows = [row for path in sorted(tmp_path.iterdir()) for row in list_rows(pq.read_table(path))]
    snapshot = client.load_snapshot(snapshot_name, tmp_path, directed=True, default_weight=7)
    assert sorted(list_rows(client.select_edges(snapshot).to_arrow())) == [
        (edge_id, source, target, Decimal(7 if weight is None else weight))
        for edge_id, (source, target, weight) in enumerate(rows)
    ]


@pytest.mark.parametrize("engine", ["pyarrow", "fastparquet"])
def test_reads_compressed_depot_list_without_warnings(
    cluster, client, snapshot_name, tmp_path, engine
):
    edges = pd.DataFrame({"source": [1], "target": [2], "weight": [3]})
    client.load_snapshot(snapshot_name, edges, directed=True)
    pd.DataFrame({"vertex": [1]}).to_parquet(tmp_path / "depots", engine=engine)
    options = ["--config", cluster.config_path, "--sources-file", tmp_path / "depots"]
    process = subprocess.run(
        [LAUNCHER, "sssp", snapshot_name, *options], capture_output=True, text=True, timeout=300
    )
    assert (process.returncode, "WARNING" in process.stderr) == (0, False), process.stderr


@pytest.mark.parametrize("version", [1, 2])
def test_reads_booleans_of_fastparquet(client, snapshot_name, tmp_path, monkeypatch, version):
    monkeypatch.setattr(fastparquet.writer, "DATAPAGE_VERSION", version)
    flags = []
    for index, (count, null_count) in enumerate([(8, 0), (9, 0), (2000, 0), (16, 3), (13, 3)]):
        part = [None] * null_count + [row % 3 == 0 for row in range(count)]
        rows = range(len(flags), len(flags) + len(part))
        frame = pd.DataFrame({"u": rows, "v": -1, "km": 1})
        frame["oneway"] = pd.array(part, "boolean" if null_count else "bool")
        fastparquet.write(str(tmp_path / f"{index}.parquet"), frame, has_nulls=index > 0)
        flags += part
    edges = client.select_edges(client.load_snapshot(snapshot_name, tmp_path)).to_arrow()
    reverse_weights = edges.sort_by("edge_id")["reverse_weight"].to_pylist()
    assert reverse_weights == [None if flag else 1 for flag in flags]
