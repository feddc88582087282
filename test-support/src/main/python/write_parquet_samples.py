"""Writes the Parquet samples of the tests with the libraries that users write Parquet with.

Needs pyarrow, pandas, fastparquet, duckdb, polars and pyspark. The samples are checked in, so tests
need none.
"""

import datetime
import json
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
        "arrow-dictionary", {name: values * 20 for name, values in ROWS.items()}, compression="none"
    )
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


def write_metadata_samples() -> None:
    """Files whose edge ids or units are only in the key-value metadata."""
    frame = pandas.DataFrame(ROWS, index=pandas.RangeIndex(11, 5, -2, name="edge_id"))
    frame.to_parquet(DIRECTORY / "pandas-range-index.parquet", row_group_size=2)
    frame.to_parquet(DIRECTORY / "fastparquet-range-index.parquet", engine="fastparquet")
    pq.write_table(pa.table(frame).slice(1), DIRECTORY / "pandas-stale-index.parquet")
    sources = frame.drop(columns="source").set_axis(pandas.RangeIndex(-1, 2, name="source"))
    sources.to_parquet(DIRECTORY / "pandas-source-index.parquet")
    minute = {"source": [1], "target": [2], "duration": [datetime.timedelta(seconds=60)]}
    for unit in ["s", "ms", "ns"]:
        durations = pandas.DataFrame(minute).astype({"duration": f"timedelta64[{unit}]"})
        durations.to_parquet(DIRECTORY / f"pandas-duration-{unit}.parquet")
    fraction = minute | {"duration": [datetime.timedelta(microseconds=1500)]}
    polars.DataFrame(fraction).write_parquet(DIRECTORY / "polars-duration.parquet")
    # The layout of Spark's intervals, written with pyarrow.
    table = pa.table(minute | {"duration": [60_000_000]})
    fields = [{"name": "duration", "type": "interval day to second"}]
    metadata = {"org.apache.spark.sql.parquet.row.metadata": json.dumps({"fields": fields})}
    with pq.ParquetWriter(
        DIRECTORY / "arrow-spark-interval.parquet", table.schema, store_schema=False
    ) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata(metadata)


def write_id_samples() -> None:
    extremes = [-(2**63), -7, 2**63 - 1]
    write_arrow("arrow-signed", {"source": extremes, "target": [-7.0, 2.0, -1.0]})
    write_arrow("arrow-padded", {"source": ["Kiel  ", "Oslo  ", "Malmo "], "target": ["Oslo"] * 3})
    write_arrow("arrow-blank-id", {"source": ["NA ", "   ", "ZAF"]})
    nulls = pandas.DataFrame(ROWS | {"target": ["A", float("nan"), "B"]})
    nulls.assign(target=nulls["target"].map(str)).to_parquet(DIRECTORY / "pandas-nan-id.parquet")


def write_declined_samples() -> None:
    """Writes two row groups with ignored columns. The last row of a bad one has another kind."""
    for name, last_id, last_direction in [
        ("arrow-declined", "e9", "SB"),
        ("bad-declined-id", "7", "SB"),
        ("bad-declined-direction", "e9", "both"),
    ]:
        columns: dict[str, object] = {key: values * 4 for key, values in ROWS.items()}
        columns["id"] = ["e1"] * 11 + [last_id]
        columns["direction"] = ["NB"] * 11 + [last_direction]
        write_arrow(name, columns, row_group_size=6)


def write_direction_samples() -> None:
    """The rows of each are two-way, forward and backward, as far as its convention allows."""
    rows = "(1, 2, 0.1, 7), (2, 30, 1200, null), (30, 1, -1, 2.25), (4, 5, null, -1)"
    query = f"select * from (values {rows}) as ways(source, target, cost, reverse_cost)"
    duckdb.sql(f"copy ({query}) to '{DIRECTORY}/duckdb-reverse-cost.parquet'")
    write_arrow("arrow-reverse-weight", {"reverse_weight": [7.0, float("nan"), -2.5]})
    write_arrow("arrow-direction", {"direction": pa.array([0, 1, -1], pa.int8())})
    write_arrow("arrow-direction-float", {"direction": [0.0, 1.0, -1.0]})
    links = polars.DataFrame(ROWS | {"directed": [False, True, True]})
    links.write_parquet(DIRECTORY / "polars-directed.parquet")
    ways = pandas.DataFrame(ROWS | {"oneway": pandas.Categorical([None, "yes", "-1"])})
    ways.to_parquet(DIRECTORY / "pandas-oneway.parquet")
    index = pandas.MultiIndex.from_tuples([(1, 2, 0), (2, 3, 0)], names=["u", "v", "key"])
    edges = pandas.DataFrame({"osmid": [8, 9], "oneway": [False, True], "length": [5, 4]}, index)
    edges.to_parquet(DIRECTORY / "pandas-osmnx.parquet")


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
    write_metadata_samples()
    write_id_samples()
    write_declined_samples()
    write_direction_samples()
    write_spark_sample()
