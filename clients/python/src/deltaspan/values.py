"""Exact conversions between the API's strings, Python values, Arrow and pandas."""

from __future__ import annotations

import re
from array import ArrayType
from collections.abc import Iterable, Sequence, Sized
from datetime import timedelta
from decimal import Decimal
from itertools import pairwise
from numbers import Integral
from typing import Any, TypeAlias
from uuid import UUID

import numpy as np
import pandas as pd
import pyarrow as pa

from deltaspan.errors import InvalidInputError
from deltaspan.models import IdType, WeightType
from deltaspan.transport import logger

VertexId: TypeAlias = int | str
VertexIds: TypeAlias = VertexId | Iterable[VertexId]
Weight: TypeAlias = int | Decimal | float

_BUFFER_TYPES = (ArrayType, memoryview)
_MAX_DECIMAL_PRECISION = 38
_SECONDS_BY_UNIT = {"s": 1, "m": 60, "h": 3600, "d": 86_400}

FORMAT_MARKER_KEY = "deltaspan.weight_format"


def format_id(parameter: str, vertex_id: object) -> str:
    """Refuses a float, which may already have lost digits of the id."""
    if isinstance(vertex_id, bool) or not isinstance(vertex_id, str | Integral | Decimal | UUID):
        raise InvalidInputError(
            f"{parameter}: a vertex id must be an int or a str, not {vertex_id!r}"
            f" ({type(vertex_id).__name__})"
        )
    return str(vertex_id)


def format_ids(parameter: str, vertex_ids: VertexIds) -> list[str]:
    """Accepts one id or any iterable of ids, such as a pandas Series or an Arrow array.

    A set is sorted: its order differs between processes, and is part of an idempotent request.
    """
    if hasattr(vertex_ids, "columns"):
        raise InvalidInputError(f"{parameter} must be one column of vertex ids, not a table")
    if isinstance(vertex_ids, str | bytes) or not isinstance(vertex_ids, Iterable):
        return [format_id(parameter, vertex_ids)]
    if isinstance(vertex_ids, set | frozenset):
        vertex_ids = sorted(vertex_ids, key=_get_sort_key)
    values = vertex_ids.to_pylist() if hasattr(vertex_ids, "to_pylist") else vertex_ids
    return [format_id(parameter, value) for value in values]


def format_pairs(pairs: Any) -> dict[str, list[str]]:
    """Accepts a table with the columns ``source`` and ``vertex``, or an iterable of pairs."""
    # A DataFrame has its columns as attributes, so only the type tells.
    is_column = hasattr(type(pairs), "dtype") or isinstance(pairs, pa.ChunkedArray)
    if hasattr(pairs, "__arrow_c_stream__") and not is_column:
        table = pairs if isinstance(pairs, pd.DataFrame) else pa.table(pairs)
        names = list(table.columns if isinstance(table, pd.DataFrame) else table.column_names)
        if names.count("source") != 1 or names.count("vertex") != 1:
            raise InvalidInputError(f"pairs needs the columns source and vertex, but has {names}")
        if ("vertex", "snap_distance") in pairwise(names):
            table = _drop_unsnapped_points(table)
        sources, vertices = table["source"], table["vertex"]
    else:
        rows = list(pairs) if isinstance(pairs, Iterable) else [pairs]
        rows = [row.tolist() if isinstance(row, np.void | pd.Series) else row for row in rows]
        if not all(map(_is_pair, rows)):
            raise InvalidInputError("pairs must be a table, or an iterable of (source, vertex)")
        sources, vertices = [row[0] for row in rows], [row[1] for row in rows]
    return {"sources": format_ids("pairs", sources), "vertices": format_ids("pairs", vertices)}


def _drop_unsnapped_points(table: Any) -> Any:
    if isinstance(table, pd.DataFrame):
        snapped = table[table["vertex"].notna()]
    else:
        snapped = _cast_views(table.select(["source", "vertex"])).filter(table["vertex"].is_valid())
    if skipped_count := len(table) - len(snapped):
        logger.warning("pairs: skipped %d point(s) without a vertex", skipped_count)
    return snapped


def _is_pair(row: object) -> bool:
    is_ordered = isinstance(row, Sequence | np.ndarray) and not isinstance(row, str | bytes)
    return is_ordered and isinstance(row, Sized) and len(row) == 2


def require_exact_floats(parameter: str, ids: Iterable[object]) -> None:
    """Refuses a narrow float, or a column of them, whose text would hide that it was rounded."""
    typed = (item for item in ids if hasattr(item, "__array__") or isinstance(item, _BUFFER_TYPES))
    for array in map(np.asarray, typed):
        if array.dtype in (np.float16, np.float32):
            bit_count = np.finfo(array.dtype).nmant + 1
            if (np.abs(array) >= 2**bit_count).any():
                raise InvalidInputError(
                    f"{parameter}: a {array.dtype} id of 2^{bit_count} or more may have been"
                    " rounded; pass the ids as integers"
                )


def _get_sort_key(vertex_id: object) -> tuple[int, str]:
    return (int(vertex_id), "") if isinstance(vertex_id, Integral) else (0, str(vertex_id))


def format_weight(weight: Weight | str | None) -> str | None:
    """A float means its shortest decimal form, so 0.3 includes an exact distance of 0.3."""
    return None if weight is None else str(weight)


def parse_duration(parameter: str, duration: timedelta | str) -> timedelta:
    if isinstance(duration, str) and re.fullmatch(r"\d{1,5}[smhd]", duration):
        return timedelta(seconds=int(duration[:-1]) * _SECONDS_BY_UNIT[duration[-1]])
    if not isinstance(duration, timedelta) or duration < timedelta(0):
        raise InvalidInputError(
            f"{parameter} must be a non-negative timedelta or a string such as '90s', '10m', '12h'"
            f" or '30d', not {duration!r}"
        )
    return duration


def parse_id(text: str, id_type: IdType) -> VertexId:
    return int(text) if id_type == "integer" else text


def parse_weight(text: str, weight_type: WeightType) -> Weight:
    if weight_type == "integer":
        return int(text)
    return Decimal(text) if weight_type == "decimal" else float(text)


def create_id_array(texts: Sequence[str], id_type: IdType) -> pa.Array:
    return pa.array(texts, pa.string()).cast(pa.int64() if id_type == "integer" else pa.string())


def create_weight_array(texts: Sequence[str], weight_type: WeightType) -> pa.Array:
    arrow_type = pa.int64() if weight_type == "integer" else pa.float64()
    if weight_type == "decimal":
        scale = max((len(text.partition(".")[2]) for text in texts), default=0)
        arrow_type = pa.decimal128(_MAX_DECIMAL_PRECISION, scale)
    return pa.array([parse_weight(text, weight_type) for text in texts], arrow_type)


def convert_to_pandas(table: pa.Table) -> pd.DataFrame:
    """Keeps the Arrow types. NumPy's would turn an int64 column with a null into float64."""
    frame: pd.DataFrame = _cast_views(table).to_pandas(types_mapper=pd.ArrowDtype)
    if marker := (table.schema.metadata or {}).get(FORMAT_MARKER_KEY.encode()):
        frame.attrs[FORMAT_MARKER_KEY] = marker.decode()
    return frame


def _cast_views(table: pa.Table) -> pa.Table:
    """Arrow cannot filter the string views that Polars exports, and pandas cannot print them."""
    schema = pa.schema(map(_replace_views, table.schema), table.schema.metadata)
    return table if schema == table.schema else table.cast(schema)


def _replace_views(field: pa.Field) -> pa.Field:
    arrow_type = field.type
    if pa.types.is_string_view(arrow_type):
        arrow_type = pa.large_string()
    elif pa.types.is_binary_view(arrow_type):
        arrow_type = pa.large_binary()
    elif pa.types.is_dictionary(arrow_type):
        value_type = _replace_views(pa.field("", arrow_type.value_type)).type
        arrow_type = pa.dictionary(arrow_type.index_type, value_type, arrow_type.ordered)
    elif pa.types.is_struct(arrow_type):
        arrow_type = pa.struct(map(_replace_views, arrow_type))
    elif pa.types.is_large_list(arrow_type):
        arrow_type = pa.large_list(_replace_views(arrow_type.value_field))
    elif pa.types.is_list(arrow_type) or pa.types.is_fixed_size_list(arrow_type):
        list_size = getattr(arrow_type, "list_size", -1)
        arrow_type = pa.list_(_replace_views(arrow_type.value_field), list_size)
    return field.with_type(arrow_type)


def move_format_marker(table: pa.Table) -> pa.Table:
    """Replace the column that states the weight format of a snapshot's edges with metadata."""
    name = table.column_names[-1]
    if name not in ("fixed_point", "float64"):
        return table
    return table.drop_columns(name).replace_schema_metadata({FORMAT_MARKER_KEY: name})


# The first conversion imports more modules. A process forked during an import hangs on its lock.
pa.table({"column": [0]}).to_pandas(types_mapper=pd.ArrowDtype, use_threads=False)
