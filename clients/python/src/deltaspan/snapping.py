"""Adds the nearest vertex of each point to a table."""

from __future__ import annotations

import json
import math
from collections.abc import Mapping
from numbers import Real
from typing import Any

import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

from deltaspan import values
from deltaspan.errors import InvalidInputError
from deltaspan.loading import format_columns
from deltaspan.models import Model, Snapshot
from deltaspan.session import Session
from deltaspan.transport import create_post, format_path, log_notes, logger

# A node holds the vertex ids of a whole request, and a text id may have 1,024 bytes.
_MAX_POINT_COUNT_BY_ID_TYPE = {"integer": 100_000, "text": 10_000}
_MAX_DEGREES_BY_ROLE = {"longitude": 180, "latitude": 90}


class _SnapColumns(Model):
    longitude: int
    latitude: int
    replaced: list[int]
    notes: list[str]


def snap_points(
    session: Session,
    snapshot: Snapshot,
    points: Any,
    columns: Mapping[str, str],
    max_snap_distance: float | None,
) -> pd.DataFrame:
    if max_snap_distance is not None:
        if not (isinstance(max_snap_distance, Real) and max_snap_distance >= 0):
            raise InvalidInputError(
                f"max_snap_distance must be a non-negative number, not {max_snap_distance!r}"
            )
        max_snap_distance = None if math.isinf(max_snap_distance) else float(max_snap_distance)
    frame = _convert_points(points)
    selection = _select_columns(session, frame, columns)
    longitudes = _read_degrees(frame.iloc[:, selection.longitude], "longitude")
    latitudes = _read_degrees(frame.iloc[:, selection.latitude], "latitude")
    path = format_path("snapshots", snapshot.snapshot, "snap", snapshot_id=snapshot.snapshot_id)
    found: list[dict[str, Any]] = []
    batch_size = _MAX_POINT_COUNT_BY_ID_TYPE[snapshot.id_type]
    for start in range(0, len(frame), batch_size):
        body = {
            "longitudes": longitudes[start : start + batch_size].to_pylist(),
            "latitudes": latitudes[start : start + batch_size].to_pylist(),
            "max_snap_distance": max_snap_distance,
        }
        found += json.loads(session.transport.send_request(create_post(path, body)))["points"]
    vertices = pa.array([point.get("vertex") for point in found], pa.string())
    if vertices.null_count:
        message = "%d of %d points have no vertex within max_snap_distance"
        logger.warning(message, vertices.null_count, len(found))
    added = {
        "vertex": vertices.cast(pa.int64()) if snapshot.id_type == "integer" else vertices,
        "snap_distance": pa.array([point.get("snap_distance") for point in found], pa.float64()),
    }
    snapped = frame.drop(columns=[frame.columns[index] for index in selection.replaced])
    for name, column in values.convert_to_pandas(pa.table(added)).items():
        snapped[name] = column.array
    return snapped


def _convert_points(points: Any) -> pd.DataFrame:
    if isinstance(points, pd.DataFrame):
        return points
    try:
        return values.convert_to_pandas(pa.table(points))
    except (ValueError, TypeError, NotImplementedError) as error:
        raise InvalidInputError(
            f"points must be a DataFrame or an Arrow table, not {type(points).__name__}: {error}"
        ) from error


def _select_columns(
    session: Session, frame: pd.DataFrame, columns: Mapping[str, str]
) -> _SnapColumns:
    """A node selects them, with the code that the command line runs on a file."""
    body = {"header": list(map(str, frame.columns)), "columns": format_columns(columns)}
    response = session.transport.send_request(create_post("/v1/snap-columns", body))
    selection = _SnapColumns.model_validate_json(response)
    log_notes(selection.notes)
    return selection


def _read_degrees(column: pd.Series[Any], role: str) -> pa.Array:
    try:
        degrees = pa.array(column, from_pandas=True)
        if degrees.type != pa.float64():
            # Through their text, Booleans fail, and a float32 has its shortest decimal form.
            degrees = degrees.cast(pa.large_string()).cast(pa.float64())
    except (ValueError, TypeError, NotImplementedError) as error:
        raise InvalidInputError(f"the column '{column.name}' must hold numbers: {error}") from error
    limit = _MAX_DEGREES_BY_ROLE[role]
    row = pc.index(pc.fill_null(pc.less_equal(pc.abs(degrees), limit), False), False).as_py()
    if row >= 0:
        value = degrees[row].as_py()
        cause = (
            "is missing"
            if value is None
            else f"{value} is not from -{limit} to {limit};"
            " convert projected coordinates to WGS 84 (EPSG:4326)"
        )
        raise InvalidInputError(f"points, row {row + 1}: the {role} {cause}")
    return degrees
