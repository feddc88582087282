"""Converts columns of Python objects to Arrow, which would cast all values to the type of one."""

from __future__ import annotations

from datetime import timedelta
from decimal import Decimal
from numbers import Real
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa


def convert_column(column: Any) -> tuple[pa.Array, bool]:
    """Convert a list, Series or Index. Raise TypeError if its values are of different kinds.

    Also return whether the array holds numbers as strings, since no Arrow type fits them all.
    """
    dtype = getattr(column, "dtype", np.dtype(object))
    if isinstance(dtype, pd.CategoricalDtype):
        dtype = dtype.categories.dtype
    if not pd.api.types.is_object_dtype(dtype):
        return pa.array(column, from_pandas=True), False
    values = np.fromiter(column, object, len(column))
    is_null = pd.isna(values)
    values[is_null] = None
    types = set(map(type, values[~is_null]))
    kinds = set(map(_classify_type, types))
    if len(kinds) > 1:
        names = sorted(value_type.__name__ for value_type in types)
        raise TypeError(f"it mixes the types {', '.join(names)}")
    if pd.DateOffset in types and not all(map(_is_plain_offset, values[~is_null])):
        raise TypeError("Arrow drops a part of a pandas offset; convert it to a Timedelta")
    if kinds == {"duration"} and types != {timedelta}:
        nanoseconds = [None if value is None else pd.Timedelta(value).value for value in values]
        return pa.array(nanoseconds, pa.duration("ns")), False
    if kinds == {"number"} and len(types) > 1 and not types <= {int, float, np.int64, np.float64}:
        texts = [None if value is None else str(value) for value in values]
        return pa.array(texts, pa.string()), True
    return pa.array(values.tolist(), from_pandas=True), False


def _is_plain_offset(offset: Any) -> bool:
    """Arrow reads only whole numbers of relative units, such as ``hours=2``."""
    counts_by_unit = getattr(offset, "kwds", {})
    return (
        bool(counts_by_unit)
        and offset.n == 1
        and all(unit.endswith("s") and count % 1 == 0 for unit, count in counts_by_unit.items())
    )


def _classify_type(value_type: type) -> str:
    """The order matters: bool and numpy.timedelta64 are subclasses of integers."""
    if issubclass(value_type, bool | np.bool_):
        return "boolean"
    if issubclass(value_type, timedelta | np.timedelta64):
        return "duration"
    return "number" if issubclass(value_type, Real | Decimal) else "other"
