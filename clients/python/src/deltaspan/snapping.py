"""Adds the nearest vertex of each point to a table."""

from __future__ import annotations

import json
import re
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import pyarrow as pa
import pyarrow.compute as pc

from deltaspan import values
from deltaspan.errors import InvalidInputError
from deltaspan.models import Snapshot
from deltaspan.session import Session
from deltaspan.transport import create_post, format_path, logger

if TYPE_CHECKING:
    import pandas as pd

_MAX_POINT_COUNT = 100_000
_NAMES_BY_ROLE = {
    "longitude": ("longitude", "lon", "lng", "long", "x", "x_coord"),
    "latitude": ("latitude", "lat", "y", "y_coord"),
}
_MAX_DEGREES_BY_ROLE = {"longitude": 180, "latitude": 90}


def snap_points(
    session: Session,
    snapshot: Snapshot,
    points: Any,
    columns: Mapping[str, str],
    max_snap_distance: float | None,
) -> pd.DataFrame:
    if unknown := set(columns) - set(_NAMES_BY_ROLE):
        raise InvalidInputError(f"columns has the roles longitude and latitude, not {min(unknown)}")
    frame = points.copy() if hasattr(points, "iloc") else values.convert_to_pandas(pa.table(points))
    longitudes, latitudes = (_read_degrees(frame, role, columns) for role in _NAMES_BY_ROLE)
    path = format_path("snapshots", snapshot.snapshot, "snap", snapshot_id=snapshot.snapshot_id)
    found: list[dict[str, Any]] = []
    for start in range(0, len(frame), _MAX_POINT_COUNT):
        body = {
            "longitudes": longitudes[start : start + _MAX_POINT_COUNT].to_pylist(),
            "latitudes": latitudes[start : start + _MAX_POINT_COUNT].to_pylist(),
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
    for name, column in values.convert_to_pandas(pa.table(added)).items():
        frame[name] = column.array
    return frame


def _read_degrees(frame: pd.DataFrame, role: str, columns: Mapping[str, str]) -> pa.Array:
    names = (columns[role],) if role in columns else _NAMES_BY_ROLE[role]
    labels = [label for name in names for label in frame if _is_same_name(str(label), name)]
    if not labels:
        raise InvalidInputError(
            f"points has no column '{names[0]}'; name the {role} with columns={{'{role}': NAME}}"
        )
    try:
        degrees = pa.array(frame[labels[0]]).cast(pa.float64())
    except (ValueError, TypeError, NotImplementedError) as error:
        raise InvalidInputError(f"the column '{labels[0]}' must hold numbers: {error}") from error
    limit = _MAX_DEGREES_BY_ROLE[role]
    row = pc.index(pc.fill_null(pc.less_equal(pc.abs(degrees), limit), False), False).as_py()
    if row >= 0:
        raise InvalidInputError(
            f"points, row {row + 1}: the {role} {degrees[row]} is not from -{limit} to {limit};"
            " convert projected coordinates to WGS 84 (EPSG:4326)"
        )
    return degrees


def _is_same_name(name: str, other_name: str) -> bool:
    return re.sub(r"[\W_]", "", name.lower()) == re.sub(r"[\W_]", "", other_name.lower())
