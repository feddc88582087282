"""Runs one load: uploads or imports its files, or compares them with an existing snapshot."""

from __future__ import annotations

import base64
import io
import json
import numbers
import os
import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any

from deltaspan.errors import ConflictError, InputLostError, InvalidInputError
from deltaspan.inputs import (
    InputFile,
    compute_digest,
    list_inputs,
    prepare_files,
    require_unchanged_files,
)
from deltaspan.models import Job, LoadPreview, Snapshot
from deltaspan.parts import PartFiles
from deltaspan.session import Session
from deltaspan.tables import RANGE_INDEX_CAUSE, is_graph
from deltaspan.transport import create_post, format_path, logger
from deltaspan.upload import upload_files
from deltaspan.values import format_weight, require_exact_floats

if TYPE_CHECKING:
    from deltaspan.client import Client

# A queued load loses its input whenever a holder fails, so it gets as many attempts as a step.
_MAX_LOAD_ATTEMPTS = 100
_MAX_SMALL_CHANGE_BYTES = 32 << 10

_PLAIN_FIELDS = (
    "name",
    "directed",
    "id_type",
    "weight_type",
    "weight_decimals",
    "decimal_separator",
    "expected_edge_count",
    "priority",
)
_FIELDS_OMITTED_IF_FALSE = (
    "skip_lines",
    "keep_totals",
    "skip_missing_weights",
    "normalize_ids",
    "ignore_first_thru_node",
    "allow_missing_newline",
    "allow_uncommitted_files",
    "all_partitions",
)
_COLUMN_FIELDS = ("columns", "update_columns", "remove_columns", "vertex_columns", "attributes")


def format_columns(columns: Mapping[str, str | None] | Sequence[str] | None) -> list[str] | None:
    if isinstance(columns, Mapping):
        return [f"{role}={'-' if name is None else name}" for role, name in columns.items()]
    if columns is None:
        return None
    return columns.split(",") if isinstance(columns, str) else list(columns)


def format_direction_values(values: Mapping[Any, str] | None) -> list[str] | None:
    return [f"{key}={meaning}" for key, meaning in (values or {}).items()] or None


def format_load_options(arguments: Mapping[str, Any]) -> dict[str, Any]:
    """Return the fields of a ``LoadRequest`` that are among a method's ``arguments``."""
    formatters: dict[str, Callable[[Any], Any]] = {
        **dict.fromkeys(_PLAIN_FIELDS, lambda value: value),
        **dict.fromkeys(_FIELDS_OMITTED_IF_FALSE, lambda value: value or None),
        **dict.fromkeys(_COLUMN_FIELDS, format_columns),
        "direction_values": format_direction_values,
        "default_weight": format_weight,
    }
    return {
        name: formatters[name](value) for name, value in arguments.items() if name in formatters
    }


def list_removals(data: Any, skip_lines: int) -> list[Any]:
    """Return the inputs of ``remove_edges``, which may also be the edge ids themselves."""
    is_column = hasattr(data, "tolist") or hasattr(data, "to_list") or hasattr(data, "to_pylist")
    is_column = is_column and not hasattr(data, "columns")
    items = list(data) if is_column else list_inputs(data)
    if not is_column and not all(isinstance(item, numbers.Number) for item in items):
        return items
    # NumPy cannot convert every integer column, such as Polars' Int128.
    if not all(isinstance(item, int | None) for item in items):
        require_exact_floats("remove_edges", [data, *items] if is_column else items)
    name = getattr(data, "name", None)
    # As a comment, a name counts only if it means an id or the base's load ignored it.
    header = f"# {' '.join(name.split())}" if isinstance(name, str) and name else "edge_id"
    skipped = [""] * skip_lines
    lines = io.BytesIO("".join(f"{item}\n" for item in [*skipped, header, *items]).encode())
    lines.name = "remove_edges"
    return [lines]


def add_graph_options(items: Sequence[Any], body: Mapping[str, Any]) -> dict[str, Any]:
    """A graph's structure gives its endpoints and its direction, whatever its attributes say."""
    directions = {graph.is_directed() for graph in filter(is_graph, items)}
    if not directions:
        return dict(body)
    directed = True in directions if body["directed"] is None else body["directed"]
    if directed and False in directions:
        raise InvalidInputError("an undirected graph needs directed=False, or its to_directed()")
    columns = body["columns"] or []
    defaults = {"source": "source", "target": "target"}
    if all(map(is_graph, items)):
        defaults["direction"] = "-"
    else:
        _refuse_structural_attributes(items, columns)
    if all("=" in entry for entry in columns):
        columns = format_columns(defaults | dict(entry.split("=", 1) for entry in columns))
    return {**body, "directed": directed, "columns": columns}


def _refuse_structural_attributes(items: Sequence[Any], columns: Sequence[str]) -> None:
    """``columns`` applies to all items, so it cannot name a column of the tables alone."""
    roles = ("source", "target")
    names_by_role = dict(zip(roles, columns, strict=False))
    if any("=" in entry for entry in columns):
        names_by_role = dict(entry.split("=", 1) for entry in columns if "=" in entry)
    endpoint_names = {_normalize_name(names_by_role.get(role, role)) for role in roles} - {*roles}
    for graph in filter(is_graph, items):
        for key in _list_attribute_names(graph):
            if _normalize_name(key) in endpoint_names:
                raise InvalidInputError(
                    f"beside a table, the graph's attribute '{key}' would be read as an endpoint;"
                    " name the table's endpoint columns source and target"
                )
            if "direction" not in names_by_role and re.search(
                r"(one|two|both)[\W_]*way|dir", key, re.IGNORECASE
            ):
                raise InvalidInputError(
                    f"beside a table, the graph's attribute '{key}' may be read as a direction;"
                    " remove it, or ignore all directions with columns={'direction': None}"
                )


def _refuse_inherited_roles(items: Sequence[Any], columns: Sequence[str], directed: bool) -> None:
    """Any attribute may have the name of the base's column for a role that ``columns`` omits."""
    roles = {"source", "target", "direction"} if directed else {"source", "target"}
    open_roles = roles - {entry.partition("=")[0] for entry in columns}
    for graph in filter(is_graph, items):
        if open_roles and (names := _list_attribute_names(graph) - {"weight"}):
            raise InvalidInputError(
                f"beside a table, the graph's attribute '{min(names)}' may be read as an endpoint"
                " or a direction; add the graph in its own derivation, or set"
                f" {' and '.join(sorted(open_roles))} in columns (None for no direction)"
            )


def _list_attribute_names(graph: Any) -> set[str]:
    return {str(key) for *_, attributes in graph.edges(data=True) for key in attributes}


def _normalize_name(name: str) -> str:
    return re.sub(r"[\W_]", "", name.lower())


def add_derivation_options(
    client: Client, additions: Sequence[Any], body: Mapping[str, Any]
) -> dict[str, Any]:
    """An added graph is read as in a load, and must have the direction of the base."""
    directions = {graph.is_directed() for graph in filter(is_graph, additions)}
    if not directions:
        return dict(body)
    directed = client.get_snapshot(body["base"]).directed
    if directions != {directed}:
        kind = "directed" if directed else "undirected"
        raise InvalidInputError(
            f"snapshot '{body['base']}' is {kind}, but a graph in add_edges is not;"
            f" pass its to_{kind}()"
        )
    options = add_graph_options(additions, {**body, "directed": directed})
    if not all(map(is_graph, additions)):
        # The graph's columns would override those that a table inherits from the base's load.
        _refuse_inherited_roles(additions, body.get("columns") or [], directed)
        return dict(body)
    return {**body, "columns": options["columns"]}


@dataclass
class Load:
    """``body`` is the ``LoadRequest`` without its files. The items of a load have no change."""

    client: Client
    session: Session
    items_by_change: Mapping[str | None, Sequence[Any]]
    body: Mapping[str, Any]
    server_side: bool
    temporary_directory: Path

    def create_snapshot(self) -> Snapshot:
        if not self.server_side and self._has_snapshot():
            raise ConflictError(f"snapshot '{self.body['name']}' already exists")
        if self.body.get("base") is not None:
            base = self.session.fetch_snapshot(self.body["base"], self.body["base_id"])
            self.body = {**self.body, "base_id": base.snapshot_id}
        job = self._run_job(self._list_imports()) if self.server_side else self._upload_and_run()
        return self.session.fetch_snapshot(job.snapshot, job.snapshot_id)

    def create_if_absent(self, allow_missing_fingerprint: bool) -> Snapshot:
        if not self._wait_for_earlier_load():
            try:
                return self.create_snapshot()
            except ConflictError:
                # A concurrent load has bound the name.
                if not self._wait_for_earlier_load():
                    raise
        load = {name: value for name, value in self.body.items() if value is not None}
        files = self._list_imports() if self.server_side else self._list_changes()
        comparison = {
            "load": {**load, "files": files},
            "content_digest": None if self.server_side else compute_digest(self._files),
            "allow_missing_fingerprint": allow_missing_fingerprint,
        }
        path = format_path("snapshots", self.body["name"], "compare")
        response = self.session.transport.send_request(create_post(path, comparison))
        logger.info("snapshot '%s' already exists; nothing was loaded", self.body["name"])
        return Snapshot.model_validate_json(response)

    def preview_input(self) -> LoadPreview:
        """Send the ranges of the files that the node asks for, until it has read their start."""
        load = {name: value for name, value in self.body.items() if value is not None}
        files = [] if self.server_side else self._files
        excerpts: list[dict[str, Any]] = [
            {
                "name": file.name,
                "size_bytes": file.status.st_size,
                "change": file.change,
                "ranges": [],
            }
            for file in files
        ]
        body: dict[str, Any] = {"load": {**load, "files": []}, "excerpts": excerpts}
        if self.server_side:
            body = {"load": {**load, "files": self._list_imports()}}
        while True:
            try:
                request = create_post("/v1/load-preview", body)
                response = json.loads(self.session.transport.send_request(request))
            except InvalidInputError as error:
                _explain_unusable_column(error, files)
                raise
            if (missing := response.get("missing_range")) is None:
                return LoadPreview.model_validate(response)
            index, offset = missing["excerpt_index"], missing["offset"]
            content = base64.b64encode(files[index].read_range(offset, missing["size_bytes"]))
            excerpts[index]["ranges"].append({"offset": offset, "content": content.decode()})

    @cached_property
    def _parts(self) -> PartFiles:
        return PartFiles(self.body["allow_uncommitted_files"], self.body["all_partitions"])

    @cached_property
    def _files(self) -> list[InputFile]:
        return [
            replace(file, change=change)
            for change, items in self.items_by_change.items()
            for file in prepare_files(items, self._parts, self.temporary_directory, change)
        ]

    def _list_imports(self) -> list[dict[str, Any]]:
        return [
            {"name": os.fspath(path), "change": change}
            for change, items in self.items_by_change.items()
            for path in items
        ]

    def _list_changes(self) -> list[dict[str, Any]]:
        return [{"name": file.name, "change": file.change} for file in self._files if file.change]

    def _has_snapshot(self) -> bool:
        first = self.client.list_snapshots(prefix=self.body["name"], limit=1)
        return any(snapshot.snapshot == self.body["name"] for snapshot in first)

    def _wait_for_earlier_load(self) -> bool:
        """Return whether the snapshot then exists."""
        for job in self.client.list_jobs(kind="load", snapshot=self.body["name"], limit=1):
            if not job.is_finished:
                self.session.wait_until_finished(job.job_id)
        return self._has_snapshot()

    def _run_job(self, files: list[dict[str, Any]]) -> Job:
        job = self.session.submit_job("load", {**self.body, "files": files})
        return self.client.wait_for_job(job)

    def _list_serving_addresses(self) -> list[str]:
        """Return none for a small change, which any node takes sooner than it lists a cluster."""
        size_bytes = sum(file.status.st_size for file in self._files)
        if self.body.get("base") is not None and size_bytes <= _MAX_SMALL_CHANGE_BYTES:
            return []
        nodes = self.client.get_cluster_status().nodes
        return [node.http_address for node in nodes if node.state == "up"]

    def _upload_and_run(self) -> Job:
        """Input whose copies are all lost is uploaded again."""
        files = self._files
        attempt = 0
        while True:
            attempt += 1
            addresses = self._list_serving_addresses()
            try:
                with upload_files(self.session, files, addresses) as entries:
                    require_unchanged_files(files, self._parts)
                    return self._run_job(entries)
            except InputLostError as error:
                if attempt == _MAX_LOAD_ATTEMPTS:
                    raise
                logger.warning("%s; uploading the input again", error)
            except InvalidInputError as error:
                _explain_unusable_column(error, files)
                raise


def _explain_unusable_column(error: InvalidInputError, files: Sequence[InputFile]) -> None:
    """The nodes see only the placeholder that stands for such a column."""
    for file in files:
        for label, cause in file.causes_by_unusable_column.items():
            if f"{file.name}: " in str(error) and f"column '{label}' has the type" in str(error):
                rule = "must hold only numbers, only durations or only strings"
                reason = cause if cause == RANGE_INDEX_CAUSE else f"{rule}: {cause}"
                error.args = (f"{file.name}: the load uses the column '{label}', which {reason}",)
