"""Writes DataFrames, Arrow tables and NetworkX graphs as Parquet that the nodes read."""

from __future__ import annotations

import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from deltaspan.errors import InvalidInputError
from deltaspan.objects import convert_column
from deltaspan.parts import PartFiles, require_unchanged
from deltaspan.transport import logger
from deltaspan.values import FORMAT_MARKER_KEY

RANGE_INDEX_CAUSE = (
    "is a RangeIndex of pandas that only the table's metadata holds, so it belongs to other rows if"
    " Arrow has sorted or filtered them; create the table with preserve_index=True, pass"
    " to_pandas() if the rows are unchanged, or number the edges by row with"
    " columns={'edge_id': None}"
)
_ROW_GROUP_SIZE = 1 << 18
_MAX_COLUMN_CHUNK_BYTES = 16 << 20
_CONVERSION_ERRORS = (ValueError, TypeError, OverflowError, NotImplementedError)
_ENDPOINT_NAMES = ("source", "target")
_NANOSECONDS_PER_DAY = 86_400 * 10**9


def is_table(item: object) -> bool:
    return hasattr(item, "__arrow_c_stream__") or is_graph(item) or _is_dataset(item)


def is_graph(item: object) -> bool:
    return _is_instance(item, "networkx", "Graph")


def _is_dataset(item: object) -> bool:
    return any(_is_instance(item, "pyarrow.dataset", name) for name in ("Dataset", "Scanner"))


def _is_instance(item: object, module_name: str, class_name: str) -> bool:
    """Imports nothing: an instance exists only if its module has been imported."""
    module = sys.modules.get(module_name)
    return module is not None and isinstance(item, getattr(module, class_name))


def write_parquet(name: str, table: Any, path: Path, parts: PartFiles) -> dict[str, str]:
    """Return the cause for each column that Parquet cannot hold.

    Such a column is written with a time type, which the nodes refuse if it gets a role. Without the
    column, another one could take that role unnoticed.
    """
    causes: dict[str, str] = {}
    try:
        if _write_batches(_open_batches(name, table, parts, causes), path, causes):
            draft = path.rename(path.with_suffix(".draft"))
            with pq.ParquetFile(draft) as file:
                _write_batches(_create_reader(file.schema_arrow, file.iter_batches()), path, causes)
            draft.unlink()
    except InvalidInputError:
        raise
    except _CONVERSION_ERRORS as error:
        raise InvalidInputError(f"cannot convert {name} to Arrow: {error}") from error
    return causes


def _write_batches(reader: pa.RecordBatchReader, path: Path, causes: dict[str, str]) -> bool:
    """Return whether a column proved unusable only after its type was written."""
    arrays = [pa.nulls(0, field.type) for field in reader.schema]
    empty = _convert_batch(pa.record_batch(arrays, reader.schema), causes, {})
    late_causes: dict[str, str] = {}
    converted = (_convert_batch(batch, causes, late_causes) for batch in reader)
    with pq.ParquetWriter(
        path, empty.schema, compression="none", use_dictionary=False, write_statistics=False
    ) as writer:
        for group in _group_batches(converted):
            for table in _split_table(group):
                # The writer also ends a page by the chunks of its column.
                writer.write_table(table.combine_chunks(), _ROW_GROUP_SIZE)
    causes.update(late_causes)
    return bool(late_causes)


def _create_reader(schema: pa.Schema, batches: Iterable[pa.RecordBatch]) -> pa.RecordBatchReader:
    return pa.RecordBatchReader.from_batches(schema, batches)


def _group_batches(batches: Iterable[pa.RecordBatch]) -> Iterator[pa.Table]:
    """Cut the rows by their number alone, so that equal tables have equal files and digests."""
    group, row_count = [], 0
    for batch in batches:
        start = 0
        while start < batch.num_rows:
            group.append(batch.slice(start, _ROW_GROUP_SIZE - row_count))
            start += group[-1].num_rows
            row_count += group[-1].num_rows
            if row_count == _ROW_GROUP_SIZE:
                yield pa.Table.from_batches(group)
                group, row_count = [], 0
    if group:
        yield pa.Table.from_batches(group)


def _split_table(table: pa.Table, row_count: int = _ROW_GROUP_SIZE) -> Iterator[pa.Table]:
    """Yield the row groups. A node holds a whole column of a group in one worker's memory."""
    for start in range(0, table.num_rows, row_count):
        group = table.slice(start, row_count)
        if group.num_rows > 1 and any(
            _measure_column(column) > _MAX_COLUMN_CHUNK_BYTES for column in group.columns
        ):
            yield from _split_table(group, (group.num_rows + 1) // 2)
        else:
            yield group


def _measure_column(column: pa.ChunkedArray) -> int:
    """The ``nbytes`` of a slice of views counts the buffers of the whole array."""
    return int((column.cast(pa.large_binary()) if _is_view(column.type) else column).nbytes)


def _is_view(arrow_type: pa.DataType) -> bool:
    return bool(pa.types.is_string_view(arrow_type) or pa.types.is_binary_view(arrow_type))


def _open_batches(
    name: str, table: Any, parts: PartFiles, causes: dict[str, str]
) -> pa.RecordBatchReader:
    if is_graph(table):
        table = _create_table(_list_graph_columns(name, table), causes)
    elif _is_instance(table, "pandas", "DataFrame"):
        marker = table.attrs.get(FORMAT_MARKER_KEY)
        table = _create_table(_list_frame_columns(name, table), causes, marker)
    elif _is_dataset(table):
        scanner = table.scanner() if hasattr(table, "scanner") else table
        reader = _create_reader(scanner.projected_schema, _scan_files(table, scanner, parts))
        return _mask_range_index(reader, causes)
    return _mask_range_index(pa.RecordBatchReader.from_stream(table), causes)


def _mask_range_index(reader: pa.RecordBatchReader, causes: dict[str, str]) -> pa.RecordBatchReader:
    """Add a placeholder for a named ``RangeIndex``, whose metadata Arrow keeps when it sorts."""
    index = next(iter((reader.schema.pandas_metadata or {}).get("index_columns", [])), None)
    label = index.get("name") if isinstance(index, dict) else None
    if not isinstance(label, str) or label in reader.schema.names:
        return reader
    causes[label] = RANGE_INDEX_CAUSE
    schema = reader.schema.append(pa.field(label, _create_placeholder(0).type))
    batches = (batch.append_column(label, _create_placeholder(len(batch))) for batch in reader)
    return _create_reader(schema, batches)


def _scan_files(dataset: Any, scanner: Any, parts: PartFiles) -> Iterator[pa.RecordBatch]:
    """Applies the rules for named files to those that have rows, since a filter may select one."""
    files = [Path(name) for name in getattr(dataset, "files", [])]
    versions = {file: file.stat() for file in files if file.is_file()}
    scanned: dict[Path, None] = {}
    for batch, fragment in scanner.scan_batches():
        if batch.num_rows > 0 and hasattr(fragment, "path"):
            scanned[Path(fragment.path)] = None
        yield batch
    for file, status in versions.items():
        require_unchanged(str(file), status, file.stat())
    parts.validate_named_files([file for file in scanned if file.is_file()])
    parts.validate_union(list(scanned))
    parts.record_partitions(scanned)


def _list_frame_columns(name: str, frame: Any) -> dict[str, Any]:
    columns = {str(label): column for label, column in frame.items()}
    if len(columns) < len(frame.columns):
        raise InvalidInputError(f"{name} has columns of the same name: {list(frame.columns)}")
    for index, label in enumerate(frame.index.names):
        if label is not None:
            columns.setdefault(str(label), frame.index.get_level_values(index))
    return columns


def _list_graph_columns(name: str, graph: Any) -> dict[str, Any]:
    edges = list(graph.edges(data=True))
    nodes = [node for node, degree in graph.degree if degree > 0]
    ids = {node: str(node) for node in nodes}
    if len(set(ids.values())) < len(ids) or any(isinstance(node, tuple) for node in nodes):
        raise InvalidInputError(
            f"the nodes of {name} must be integers or strings that print differently;"
            " relabel them with networkx.convert_node_labels_to_integers"
        )
    if len(nodes) < len(graph):
        logger.warning("%s: left out %d nodes without an edge", name, len(graph) - len(nodes))
    columns = {
        role: pa.array([ids[edge[index]] for edge in edges], pa.string())
        for index, role in enumerate(_ENDPOINT_NAMES)
    }
    for key in dict.fromkeys(key for *_, attributes in edges for key in attributes):
        label = f"{key} attribute" if str(key).lower() in _ENDPOINT_NAMES else str(key)
        columns[label] = [attributes.get(key) for *_, attributes in edges]
    return columns


def _create_table(
    columns: dict[str, Any], causes: dict[str, str], format_marker: str | None = None
) -> pa.Table:
    arrays = {}
    metadata = {FORMAT_MARKER_KEY: format_marker} if format_marker else {}
    for label, column in columns.items():
        try:
            arrays[label], has_printed_numbers = convert_column(column)
            if has_printed_numbers:
                # The nodes then read a weight's point as a decimal mark, and an id as it is.
                metadata[f"deltaspan.numbers.{label}"] = "true"
        except _CONVERSION_ERRORS as error:
            causes[label] = str(error)
            arrays[label] = _create_placeholder(len(column))
    return pa.table(arrays, metadata=metadata or None)


def _create_placeholder(row_count: int) -> pa.Array:
    return pa.nulls(row_count, pa.time32("ms"))


def _convert_batch(
    batch: pa.RecordBatch, causes: dict[str, str], late_causes: dict[str, str]
) -> pa.RecordBatch:
    arrays = []
    for label, array in zip(batch.schema.names, batch.columns, strict=True):
        if pa.types.is_dictionary(array.type):
            dictionary = array.dictionary
            if pa.types.is_string_view(dictionary.type):
                dictionary = dictionary.cast(pa.large_string())
            array = dictionary.take(array.indices)
        if pa.types.is_interval(array.type):
            try:
                array = _convert_intervals(array)
            except ValueError as error:
                late_causes[label] = str(error)
                array = pa.nulls(len(array), pa.duration("ns"))
        elif label in causes or not _is_writable(array.type):
            causes.setdefault(label, f"its type is {array.type}")
            array = _create_placeholder(len(array))
        arrays.append(array)
    return pa.record_batch(arrays, batch.schema.names, metadata=batch.schema.metadata)


def _is_writable(arrow_type: pa.DataType) -> bool:
    if pa.types.is_struct(arrow_type):
        return arrow_type.num_fields > 0 and all(
            _is_writable(field.type)
            and not pa.types.is_dictionary(field.type)
            and not pa.types.is_interval(field.type)
            and not _is_view(field.type)
            for field in arrow_type
        )
    return not pa.types.is_nested(arrow_type)


def _convert_intervals(intervals: pa.Array) -> pa.Array:
    """Raise ValueError for months, which have no fixed length, and beyond 292 years."""
    layout = np.dtype([("months", "i4"), ("days", "i4"), ("nanoseconds", "i8")])
    fields = np.frombuffer(intervals.buffers()[1] or b"", layout)
    fields = fields[intervals.offset : intervals.offset + len(intervals)]
    is_null = intervals.is_null().to_numpy(zero_copy_only=False)
    if fields["months"][~is_null].any():
        raise ValueError("an interval has months, which have no fixed length")
    days, nanoseconds = (
        pa.array(fields[name].astype("i8"), mask=is_null) for name in ("days", "nanoseconds")
    )
    total = pc.add_checked(pc.multiply_checked(days, _NANOSECONDS_PER_DAY), nanoseconds)
    return total.cast(pa.duration("ns"))
