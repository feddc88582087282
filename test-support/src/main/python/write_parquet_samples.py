"""Writes the Parquet samples of the tests with the libraries that users write Parquet with.

Needs pyarrow, pandas, duckdb, polars and pyspark. The samples are checked in, so tests need none.
"""

import datetime
import shutil
import tempfile
import uuid
from decimal import Decimal
from pathlib import Path

import duckdb
import pandas
import polars
import pyarrow as pa
import pyarrow.parquet as pq
from pyspark.sql import SparkSession

DIRECTORY = Path(__file__).parent.parent / "resources" / "parquet"
ROWS = {"source": [1, 2, 30], "target": [2, 30, 1], "weight": [0.1, 1200.0, 2.25]}
NAMES = {"source": ["NLRTM", "007", "Köln"], "target": ["7", "NLRTM", "NLRTM"]}
DECIMALS = [Decimal("0.1"), Decimal(1200), Decimal("2.25")]


def write_arrow(name: str, columns: dict[str, object], **options: object) -> None:
    table = pa.table(ROWS | columns)
    pq.write_table(table, DIRECTORY / f"{name}.parquet", store_schema=False, **options)


def write_arrow_samples() -> None:
    write_arrow("arrow-groups", {}, row_group_size=2)
    write_arrow(
        "arrow-narrow-gzip",
        {
            "source": pa.array(ROWS["source"], pa.uint8()),
            "target": pa.array(ROWS["target"], pa.uint64()),
            "weight": pa.array(ROWS["weight"], pa.float32()),
        },
        compression="gzip",
    )
    write_arrow(
        "arrow-decimal-zstd",
        {
            "source": pa.array(ROWS["source"], pa.decimal128(38, 0)),
            "weight": pa.array(DECIMALS, pa.decimal128(38, 20)),
        },
        compression="zstd",
    )
    write_arrow(
        "arrow-strings-lz4",
        {"source": ["1", "2", "30"], "weight": ["0.1", "1.2e3", "2.250"]},
        compression="lz4",
        use_dictionary=False,
    )
    write_arrow(
        "arrow-version-2",
        {"tags": [["a"], None, []], "point": [{"x": 1}, None, {"x": None}]},
        data_page_version="2.0",
        use_dictionary=False,
        column_encoding={"source": "DELTA_BINARY_PACKED", "weight": "BYTE_STREAM_SPLIT"},
        write_page_index=True,
        write_page_checksum=True,
    )
    write_arrow("arrow-uncompressed", NAMES | {"edge_id": [9, 8, 7]}, compression="none")
    write_arrow("arrow-unsigned", {"source": pa.array([2**64 - 1, 2, 30], pa.uint64())})
    write_arrow("arrow-empty", {name: pa.array([], pa.null()) for name in ROWS})
    write_arrow("bad-null", {"source": [1, 2, None], "weight": [1, None, 1]})
    write_arrow("bad-negative", {"weight": [1, 2, -2.5]}, row_group_size=2)
    write_arrow("bad-nan", {"weight": [float("nan"), 1, 1]})
    write_arrow("bad-id", {"target": [2, 2.0**53, 1]})
    write_arrow("bad-type", {"weight": [datetime.date(2024, 1, 1)] * 3})
    write_arrow("arrow-brotli", {}, compression="brotli")
    write_arrow(
        "arrow-checksum", {"weight": [1, 1200, 2]}, compression="none", write_page_checksum=True
    )


def write_frame_samples() -> None:
    frame = pandas.DataFrame(ROWS, index=[5, 3, 4]).astype({"source": float, "target": "Int64"})
    frame.to_parquet(DIRECTORY / "pandas-index.parquet")
    frame.set_axis([0, 1, 2], axis=1).to_parquet(DIRECTORY / "pandas-unnamed.parquet", index=False)
    categories = pandas.DataFrame(ROWS | NAMES).astype({"source": "category"})
    categories.to_parquet(DIRECTORY / "pandas-category.parquet")
    polars.DataFrame(ROWS).write_parquet(DIRECTORY / "polars.parquet")


def write_duckdb_samples() -> None:
    values = "(values (1, 2, 0.1), (2, 30, 1200), (30, 1, 2.25)) as edges(src, dst, km)"
    queries = {
        "duckdb": f"select * from {values}",
        "duckdb-wide": f"select km::decimal(18, 3) as km, dst::hugeint as dst, src from {values}",
        "duckdb-uuid": f"select '{uuid.UUID(int=2**127 + 1)}'::uuid as src, 5 as dst, 1 as km",
    }
    for name, query in queries.items():
        duckdb.sql(f"copy ({query}) to '{DIRECTORY / name}.parquet'")


def write_spark_sample() -> None:
    spark = SparkSession.builder.master("local[1]").config("spark.ui.enabled", "false")
    rows = "(1L, 2, 0.1), (2L, 30, 1200), (30L, 1, 2.25) as edges(src, dst, cost)"
    with tempfile.TemporaryDirectory() as directory:
        frame = spark.getOrCreate().sql(f"select * from values {rows}")
        frame.coalesce(1).write.mode("overwrite").parquet(directory)
        shutil.copy(next(Path(directory).glob("*.parquet")), DIRECTORY / "spark.parquet")


if __name__ == "__main__":
    write_arrow_samples()
    write_frame_samples()
    write_duckdb_samples()
    write_spark_sample()
