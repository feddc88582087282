"""The entry point: snapshots and jobs."""

from __future__ import annotations

import json
import os
import tempfile
import time
import uuid
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Self

from deltaspan.backups import BackupMethods
from deltaspan.config import ClientConfig
from deltaspan.connector import Request
from deltaspan.errors import ConflictError, InvalidInputError, NotFoundError
from deltaspan.exports import ExportMethods
from deltaspan.inputs import ArrowStream, Input, list_inputs
from deltaspan.loading import (
    Load,
    add_derivation_options,
    add_graph_options,
    format_load_options,
    list_removals,
)
from deltaspan.messages import translate_options
from deltaspan.models import (
    ClusterRecovery,
    ClusterStatus,
    Job,
    JobState,
    LoadPreview,
    Priority,
    PrunePlan,
    Snapshot,
)
from deltaspan.outputs import FileFormat
from deltaspan.results import MstResult, SsspResult
from deltaspan.rows import Rows
from deltaspan.session import Session
from deltaspan.snapping import snap_points
from deltaspan.tokens import TokenMethods
from deltaspan.transport import Transport, create_post, format_path, logger
from deltaspan.values import VertexIds, Weight, format_ids, format_weight, parse_duration

if TYPE_CHECKING:
    import pandas as pd

_PAGE_SIZE = 1000


class Client(BackupMethods, ExportMethods, TokenMethods):
    """A thread-safe client that fails over between nodes and waits while the cluster is busy.

    Args:
        config: The cluster's ``client.json`` or its content. The default is
            ``$DELTASPAN_CONFIG``, or else ``~/.deltaspan/client.json``.
        retry_timeout: Seconds without a node that works on a request until ``UnavailableError``.
        busy_timeout: Seconds from a request's first refusal to ``BusyError``.
        show_progress: Whether to draw progress bars; by default on a terminal and in a notebook.
    """

    def __init__(
        self,
        config: ClientConfig | str | os.PathLike[str] | None = None,
        *,
        retry_timeout: float = 60,
        busy_timeout: float = 600,
        show_progress: bool | None = None,
    ) -> None:
        if not isinstance(config, ClientConfig):
            config = ClientConfig.read_file(config)
        self._transport = Transport(config, retry_timeout, busy_timeout)
        self._session = Session(self._transport, show_progress)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the idle connections."""
        self._transport.close()

    def get_cluster_status(self) -> ClusterStatus:
        return ClusterStatus.model_validate_json(self._transport.fetch_path("/v1/cluster"))

    def plan_recovery(self) -> ClusterRecovery:
        """Name the absent voters for which the cluster waits, or raise ``ConflictError``."""
        body = self._transport.fetch_path("/v1/cluster/recover")
        return ClusterRecovery.model_validate_json(body)

    def accept_absent_voters(self, plan: ClusterRecovery) -> None:
        """Confirm that the voters of ``plan`` are gone for good; this needs the root token."""
        path = format_path("cluster", "recover", recovery_id=plan.recovery_id)
        self._transport.send_request(Request("POST", path))

    def resume_cluster(self) -> None:
        """Let jobs and garbage collection continue after a rebuild or a lost commit."""
        suspension_id = self.get_cluster_status().suspension_id or "none"
        path = format_path("cluster", "resume", suspension_id=suspension_id)
        self._transport.send_request(Request("POST", path))

    def load_snapshot(
        self,
        name: str,
        data: Input | Iterable[Input],
        *,
        directed: bool | None = None,
        columns: Mapping[str, str | None] | Sequence[str] | None = None,
        attributes: Sequence[str] | None = None,
        vertices: Input | Iterable[Input] | None = None,
        vertex_columns: Mapping[str, str] | None = None,
        skip_lines: int = 0,
        keep_totals: bool = False,
        id_type: Literal["auto", "integer", "text"] = "auto",
        weight_type: Literal["auto", "float64"] = "auto",
        weight_decimals: int | None = None,
        decimal_separator: Literal[".", ","] | None = None,
        default_weight: Weight | str | None = None,
        skip_missing_weights: bool = False,
        direction_values: Mapping[Any, str] | None = None,
        normalize_ids: bool = False,
        ignore_first_thru_node: bool = False,
        expected_edge_count: int | None = None,
        allow_missing_newline: bool = False,
        allow_uncommitted_files: bool = False,
        all_partitions: bool = False,
        server_side: bool = False,
        if_absent: bool = False,
        allow_missing_fingerprint: bool = False,
        wait_for_index: bool = False,
        priority: Priority | None = None,
    ) -> Snapshot:
        """Store a graph as the snapshot ``name``, and return once it is durable.

        Args:
            data: A file in any format that the CLI loads, a directory of parts, a binary file
                object, a pandas DataFrame, an Arrow-compatible table, a pyarrow dataset, a
                NetworkX graph, or a list of those.
            directed: Required unless the format or the graph states it.
            columns: Column names by role, such as ``{"weight": "minutes"}``, or names or roles
                in order, as for ``--columns``. Common names are recognized without it; a role
                with the name ``None`` gets no column.
            attributes: Further columns of non-negative numbers, such as km, to sum along routes.
            vertices: A table with ``vertex``, ``longitude`` and ``latitude`` in WGS 84.
            vertex_columns: Its column names by role, such as ``{"vertex": "id"}``.
            skip_lines: Skip this many lines at the start of each text file.
            keep_totals: Read a row that looks like a total of others as data.
            id_type: ``auto`` gives integer ids if all ids are plain digits, even in strings.
            weight_type: ``auto`` keeps weights exact where it can, and adds other floats like
                ``math.fsum``. ``float64`` rounds after every addition.
            weight_decimals: Rounds weights to this many decimals.
            decimal_separator: The decimal mark of weights in text; the other separates thousands.
            default_weight: The weight of rows that have none, and of data without a weight column.
            skip_missing_weights: Skip the rows that have no weight.
            direction_values: What values of the direction column mean, as in ``{"T": "backward"}``.
                The meanings are ``forward``, ``backward``, ``both`` and ``none``.
            normalize_ids: Read the spellings of an id, such as 2 and 2.0, as one vertex.
            ignore_first_thru_node: Let paths pass through the zones of a TNTP network.
            expected_edge_count: Fail unless ``data`` has exactly this many data rows.
            allow_missing_newline: Accept piped text, or a short last row, without a final newline.
            allow_uncommitted_files: Accept Spark's parts without their ``_SUCCESS`` marker, and
                named files of a table format.
            all_partitions: Load the union of a directory's dated partitions.
            server_side: Read the paths in ``data`` from the nodes' import directories.
            if_absent: Return the snapshot if it exists or is being loaded. Raises
                ``ConflictError`` unless this user loaded it from the same content and options.
            allow_missing_fingerprint: With ``if_absent``, accept a snapshot whose input was not
                recorded.
            wait_for_index: Also wait for the index that accelerates shortest paths.
            priority: The priority of the load and of its index build.
        """
        body = format_load_options(locals())
        items = list_inputs(data)
        body = add_graph_options(items, body)
        items_by_change = _group_inputs(items, vertices)
        return self._run_load(
            items_by_change, body, server_side, if_absent, allow_missing_fingerprint, wait_for_index
        )

    def preview_load(
        self,
        data: Input | Iterable[Input],
        *,
        directed: bool | None = None,
        columns: Mapping[str, str | None] | Sequence[str] | None = None,
        attributes: Sequence[str] | None = None,
        vertices: Input | Iterable[Input] | None = None,
        vertex_columns: Mapping[str, str] | None = None,
        skip_lines: int = 0,
        keep_totals: bool = False,
        id_type: Literal["auto", "integer", "text"] = "auto",
        weight_decimals: int | None = None,
        decimal_separator: Literal[".", ","] | None = None,
        default_weight: Weight | str | None = None,
        skip_missing_weights: bool = False,
        direction_values: Mapping[Any, str] | None = None,
        ignore_first_thru_node: bool = False,
        allow_missing_newline: bool = False,
        allow_uncommitted_files: bool = False,
        all_partitions: bool = False,
        server_side: bool = False,
    ) -> LoadPreview:
        """Return how ``load_snapshot`` would read the start of ``data``, as ``--dry-run`` does."""
        body = {"name": "", **format_load_options(locals())}
        items = list_inputs(data)
        body = add_graph_options(items, body)
        items_by_change = _group_inputs(items, vertices)
        with tempfile.TemporaryDirectory(prefix="deltaspan-") as directory:
            load = Load(self, self._session, items_by_change, body, server_side, Path(directory))
            return load.preview_input()

    def derive_snapshot(
        self,
        base: Snapshot | str,
        name: str,
        *,
        update_weights: Input | Iterable[Input] | None = None,
        remove_edges: Input | Iterable[Input] | Iterable[int] | None = None,
        add_edges: Input | Iterable[Input] | None = None,
        update_attributes: Input | Iterable[Input] | None = None,
        vertices: Input | Iterable[Input] | None = None,
        vertex_columns: Mapping[str, str] | None = None,
        columns: Mapping[str, str | None] | Sequence[str] | None = None,
        update_columns: Mapping[str, str | None] | Sequence[str] | None = None,
        remove_columns: Mapping[str, str | None] | Sequence[str] | None = None,
        skip_lines: int = 0,
        keep_totals: bool = False,
        id_type: Literal["auto", "integer", "text"] = "auto",
        weight_decimals: int | None = None,
        decimal_separator: Literal[".", ","] | None = None,
        default_weight: Weight | str | None = None,
        skip_missing_weights: bool = False,
        direction_values: Mapping[Any, str] | None = None,
        normalize_ids: bool = False,
        allow_missing_newline: bool = False,
        allow_uncommitted_files: bool = False,
        all_partitions: bool = False,
        server_side: bool = False,
        if_absent: bool = False,
        wait_for_index: bool = False,
        priority: Priority | None = None,
    ) -> Snapshot:
        """Store ``base`` with changed edges as the snapshot ``name``, sharing all else with it.

        Each change takes the inputs of ``load_snapshot``, whose other arguments mean the same here.

        Args:
            update_weights: A table with ``edge_id`` and any of the base's weight columns.
            remove_edges: A table with ``edge_id``, or the ids themselves.
            add_edges: An edge list. Rows without ids continue from the largest id ever used.
                It needs all of the base's attributes.
            update_attributes: A table with ``edge_id`` and any of the base's attributes.
            columns: The columns of ``add_edges`` or, without it, of the one other table.
            update_columns: The columns of ``update_weights``.
            remove_columns: The columns of ``remove_edges``.
        """
        items_by_change: dict[str | None, Sequence[Any]] = {}
        if update_weights is not None:
            items_by_change["update_weights"] = list_inputs(update_weights)
        if remove_edges is not None:
            items_by_change["remove_edges"] = list_removals(remove_edges, skip_lines)
        if add_edges is not None:
            items_by_change["add_edges"] = list_inputs(add_edges)
        if update_attributes is not None:
            items_by_change["update_attributes"] = list_inputs(update_attributes)
        if vertices is not None:
            items_by_change["set_vertices"] = list_inputs(vertices)
        if not items_by_change:
            raise InvalidInputError(
                "pass update_weights, remove_edges, add_edges, update_attributes or vertices"
            )
        body = {"base": _get_name(base), "base_id": _get_id(base), **format_load_options(locals())}
        body = add_derivation_options(self, items_by_change.get("add_edges", ()), body)
        return self._run_load(items_by_change, body, server_side, if_absent, False, wait_for_index)

    def _run_load(
        self,
        items_by_change: Mapping[str | None, Sequence[Any]],
        body: Mapping[str, Any],
        server_side: bool,
        if_absent: bool,
        allow_missing_fingerprint: bool,
        wait_for_index: bool,
    ) -> Snapshot:
        name = body["name"]
        with tempfile.TemporaryDirectory(prefix="deltaspan-") as directory:
            load = Load(self, self._session, items_by_change, body, server_side, Path(directory))
            if if_absent:
                snapshot = load.create_if_absent(allow_missing_fingerprint)
            else:
                snapshot = load.create_snapshot()
        if wait_for_index:
            snapshot = self.wait_for_index(snapshot)
        for note in snapshot.notes:
            logger.warning("snapshot '%s': %s", name, translate_options(note))
        return snapshot

    def generate_snapshot(
        self, name: str, model: str, *, scale: int, seed: int = 1, priority: Priority | None = None
    ) -> Snapshot:
        """Generate a graph of about ``2**scale`` vertices on the nodes."""
        body = {"name": name, "model": model, "scale": scale, "seed": seed, "priority": priority}
        job = self.wait_for_job(self._session.submit_job("generate", body))
        return self._session.fetch_snapshot(name, job.snapshot_id)

    def wait_for_index(self, snapshot: Snapshot | str) -> Snapshot:
        """Wait until the snapshot's index is no longer being built."""
        while True:
            snapshot = self._session.fetch_snapshot(_get_name(snapshot), _get_id(snapshot))
            if snapshot.index_state != "building" or snapshot.index_job_id is None:
                return snapshot
            self._session.wait_until_finished(snapshot.index_job_id)

    def submit_reindex(self, snapshot: Snapshot | str, *, priority: Priority | None = None) -> Job:
        """Submit a new build of the snapshot's index, or return the one that is under way."""
        query = {"snapshot_id": self._resolve_id(snapshot), "priority": priority}
        path = format_path("snapshots", _get_name(snapshot), "reindex", **query)
        request = create_post(path, {}, str(uuid.uuid4()))
        return Job.model_validate_json(self._transport.send_request(request))

    def reindex_snapshot(
        self, snapshot: Snapshot | str, *, priority: Priority | None = None
    ) -> Snapshot:
        """Build the snapshot's index again, and wait for it. Stored results do not change."""
        job = self.wait_for_job(self.submit_reindex(snapshot, priority=priority))
        return self._session.fetch_snapshot(job.snapshot, job.snapshot_id)

    def list_snapshots(
        self, *, prefix: str | None = None, after: str | None = None, limit: int | None = None
    ) -> list[Snapshot]:
        """Return the snapshots by name: all, or the first ``limit`` after the name ``after``."""
        items = self._fetch_list("snapshots", {"prefix": prefix, "after": after, "limit": limit})
        return list(map(Snapshot.model_validate, items))

    def get_snapshot(self, name: str) -> Snapshot:
        return self._session.fetch_snapshot(name, None)

    def select_edges(self, snapshot: Snapshot | str) -> Rows:
        """Return the snapshot's edges with their ids, as a table that ``load_snapshot`` reads.

        Unlike the file of ``export_snapshot``, it has no rows for isolated vertices.
        """
        return self._select_snapshot_rows(snapshot, edges_only=True)

    def _select_snapshot_rows(self, snapshot: Snapshot | str, edges_only: bool) -> Rows:
        filters = {"snapshot_id": self._resolve_id(snapshot), "edges_only": edges_only}
        return Rows(self._session, format_path("snapshots", _get_name(snapshot)), filters)

    def export_snapshot(
        self,
        snapshot: Snapshot | str,
        path: str | os.PathLike[str],
        *,
        file_format: FileFormat | None = None,
        verbatim_ids: bool = False,
    ) -> Path:
        """Write the same bytes as ``deltaspan snapshot export``; see ``Rows.export_file``."""
        edges = self._select_snapshot_rows(snapshot, edges_only=False)
        return edges.export_file(path, file_format=file_format, verbatim_ids=verbatim_ids)

    def delete_snapshot(self, snapshot: Snapshot | str) -> None:
        """Delete a snapshot. Its jobs must be deleted first."""
        self._delete_snapshot(_get_name(snapshot), self._resolve_id(snapshot))

    def snap_points(
        self,
        snapshot: Snapshot | str,
        points: pd.DataFrame | ArrowStream,
        *,
        columns: Mapping[str, str] | None = None,
        max_snap_distance: float | None = None,
    ) -> pd.DataFrame:
        """Return ``points`` with the nearest ``vertex`` and its ``snap_distance`` in meters.

        Args:
            points: A table with ``longitude`` and ``latitude`` in WGS 84.
            columns: Their names, such as ``{"longitude": "x", "latitude": "y"}``.
            max_snap_distance: Both new columns are null for a point that is farther away.
        """
        stored = self._session.fetch_snapshot(_get_name(snapshot), _get_id(snapshot))
        return snap_points(self._session, stored, points, columns or {}, max_snap_distance)

    def run_sssp(
        self,
        snapshot: Snapshot | str,
        sources: VertexIds,
        *,
        targets: VertexIds | None = None,
        skip_unknown_ids: bool = False,
        direction: Literal["outbound", "inbound"] = "outbound",
        priority: Priority | None = None,
    ) -> SsspResult:
        """Compute the distances from each of ``sources`` to every vertex, and wait for them."""
        job = self.submit_sssp(
            snapshot,
            sources,
            targets=targets,
            skip_unknown_ids=skip_unknown_ids,
            direction=direction,
            priority=priority,
        )
        return self.get_sssp_result(job)

    def submit_sssp(
        self,
        snapshot: Snapshot | str,
        sources: VertexIds,
        *,
        targets: VertexIds | None = None,
        skip_unknown_ids: bool = False,
        direction: Literal["outbound", "inbound"] = "outbound",
        delta: Weight | str | None = None,
        use_index: bool = True,
        priority: Priority | None = None,
        idempotency_key: str | None = None,
    ) -> Job:
        """Submit a shortest-path job. ``delta`` and ``use_index`` change only its run time.

        The job also stores the table of ``targets``, which makes reading that table faster.
        With the ``direction`` inbound, each distance and path leads from the vertex to the source.

        A submission that repeats an ``idempotency_key`` returns the first one's job. It raises
        ``ConflictError`` if that job had other arguments or has been deleted.
        """
        body = {
            "snapshot": _get_name(snapshot),
            "snapshot_id": _get_id(snapshot),
            "sources": format_ids("sources", sources),
            "targets": None if targets is None else format_ids("targets", targets),
            "direction": None if direction == "outbound" else direction,
            "skip_unknown_ids": skip_unknown_ids or None,
            "delta": format_weight(delta),
            "no_index": not use_index,
            "priority": priority,
        }
        return self._session.submit_job("sssp", body, idempotency_key)

    def get_sssp_result(self, job: Job | str, *, timeout: float | None = None) -> SsspResult:
        """Wait for a shortest-path job, which any client may have submitted."""
        return SsspResult(self._session, *self._wait_for_result(job, "sssp", timeout))

    def run_mst(
        self,
        snapshot: Snapshot | str,
        *,
        terminals: VertexIds | None = None,
        priority: Priority | None = None,
    ) -> MstResult:
        """Compute the minimum spanning forest, and wait for it.

        With ``terminals`` it connects only those vertices, and weighs at most twice the optimum.
        """
        job = self.submit_mst(snapshot, terminals=terminals, priority=priority)
        return self.get_mst_result(job)

    def submit_mst(
        self,
        snapshot: Snapshot | str,
        *,
        terminals: VertexIds | None = None,
        priority: Priority | None = None,
        idempotency_key: str | None = None,
    ) -> Job:
        body = {
            "snapshot": _get_name(snapshot),
            "snapshot_id": _get_id(snapshot),
            "terminals": None if terminals is None else format_ids("terminals", terminals),
            "priority": priority,
        }
        return self._session.submit_job("mst", body, idempotency_key)

    def get_mst_result(self, job: Job | str, *, timeout: float | None = None) -> MstResult:
        """Wait for a spanning-forest job, which any client may have submitted."""
        return MstResult(self._session, *self._wait_for_result(job, "mst", timeout))

    def list_jobs(
        self,
        *,
        state: JobState | None = None,
        kind: str | None = None,
        snapshot: Snapshot | str | None = None,
        user: str | None = None,
        before: Job | str | None = None,
        limit: int | None = None,
    ) -> list[Job]:
        """Return the matching jobs in order of submission, without their summaries.

        Args:
            snapshot: A name selects the jobs of every snapshot that has had it. An object selects
                only its own jobs, also after its deletion.
            before: Only jobs that are older than this one, for the previous page.
            limit: Only the latest so many matches.
        """
        jobs: list[Job] = []
        while isinstance(snapshot, Snapshot) and snapshot.snapshot_id is not None:
            named_jobs = self.list_jobs(
                state=state,
                kind=kind,
                snapshot=snapshot.snapshot,
                user=user,
                before=before,
                limit=limit,
            )
            jobs[:0] = [
                job for job in named_jobs if self._find_snapshot_id(job) == snapshot.snapshot_id
            ]
            if limit is None:
                return jobs
            if len(named_jobs) < limit or len(jobs) >= limit:
                return jobs[-limit:]
            before = named_jobs[0]
        query = {
            "state": state,
            "kind": kind,
            "snapshot": None if snapshot is None else _get_name(snapshot),
            "user": user,
            "before": None if before is None else _get_job_id(before),
        }
        if limit is not None:
            return list(map(Job.model_validate, self._fetch_list("jobs", query | {"limit": limit})))
        while True:
            after = jobs[-1].job_id if jobs else "job-0"
            page = self._fetch_list("jobs", query | {"after": after, "limit": _PAGE_SIZE})
            jobs.extend(map(Job.model_validate, page))
            if len(page) < _PAGE_SIZE:
                return jobs

    def get_job(self, job: Job | str) -> Job:
        return self._session.fetch_job(_get_job_id(job))

    def wait_for_job(self, job: Job | str, *, timeout: float | None = None) -> Job:
        """Return the complete job, or raise its error. An interrupt does not cancel the job."""
        return self._session.wait_until_complete(_get_job_id(job), timeout)

    def cancel_job(self, job: Job | str) -> Job:
        request = Request("POST", format_path("jobs", _get_job_id(job), "cancel"))
        return Job.model_validate_json(self._transport.send_request(request))

    def delete_job(self, job: Job | str) -> None:
        """Delete a finished job and its result."""
        self._transport.send_request(Request("DELETE", format_path("jobs", _get_job_id(job))))

    def prune(
        self,
        older_than: timedelta | str | None = None,
        *,
        keep_latest: int | None = None,
        prefix: str = "",
        snapshots: bool = False,
        user: str | None = None,
        dry_run: bool = False,
    ) -> PrunePlan:
        """Delete this user's old finished jobs with their results, and return what was deleted.

        Args:
            older_than: The minimum age by both the leader's and this machine's clock, as a
                ``timedelta`` or a string such as ``"30d"``.
            keep_latest: Keep this many of the latest snapshots, and of the latest complete jobs of
                each kind, whatever their age. Give it, ``older_than`` or both.
            prefix: Consider only the snapshots whose name starts with it, and their jobs.
            snapshots: Also delete old snapshots that no remaining job pins.
            user: Another user's data instead; for administrators.
            dry_run: Only return what would be deleted.
        """
        if older_than is None and keep_latest is None:
            raise TypeError("prune() needs older_than, keep_latest or both")
        age = timedelta() if older_than is None else parse_duration("older_than", older_than)
        body = {
            "older_than_millis": age // timedelta(milliseconds=1),
            "client_time_millis": time.time_ns() // 1_000_000,
            "keep_latest": keep_latest,
            "prefix": prefix,
            "snapshots": snapshots,
            "user": user,
        }
        response = self._transport.send_request(create_post("/v1/prune-plan", body))
        plan = PrunePlan.model_validate_json(response)
        if dry_run:
            return plan
        id_by_name = dict(zip(plan.snapshots, json.loads(response)["snapshot_ids"], strict=True))
        return PrunePlan(
            jobs=_delete_unless_pinned(self.delete_job, plan.jobs),
            snapshots=_delete_unless_pinned(
                lambda name: self._delete_snapshot(name, id_by_name[name]), plan.snapshots
            ),
        )

    def _resolve_id(self, snapshot: Snapshot | str) -> int | None:
        """Return the object's id, or that of the snapshot that has the name now."""
        return _get_id(snapshot) or self.get_snapshot(_get_name(snapshot)).snapshot_id

    def _find_snapshot_id(self, job: Job) -> int | None:
        """A list omits the id of the snapshot that a load has created."""
        if job.kind != "load" or job.state != "complete":
            return job.snapshot_id
        try:
            return self.get_job(job).snapshot_id
        except NotFoundError:
            return None

    def _delete_snapshot(self, name: str, snapshot_id: int | None) -> None:
        path = format_path("snapshots", name, snapshot_id=snapshot_id)
        self._transport.send_request(Request("DELETE", path))

    def _fetch_list(self, name: str, query: Mapping[str, object]) -> list[Any]:
        return list(json.loads(self._transport.fetch_path(format_path(name, **query))))

    def _wait_for_result(
        self, job: Job | str, kind: str, timeout: float | None
    ) -> tuple[Job, Snapshot]:
        job = self.wait_for_job(job, timeout=timeout)
        if job.kind != kind:
            raise InvalidInputError(f"{job.job_id} is of kind {job.kind}, not {kind}")
        return job, self._session.fetch_snapshot(job.snapshot, job.snapshot_id)


def _delete_unless_pinned(delete: Callable[[str], None], names: Iterable[str]) -> list[str]:
    """A concurrent request may have pinned or deleted an item."""
    deleted = []
    for name in names:
        try:
            delete(name)
            deleted.append(name)
        except (ConflictError, NotFoundError) as error:
            logger.warning("%s", error)
    return deleted


def _group_inputs(items: Sequence[Any], vertices: Any) -> dict[str | None, Sequence[Any]]:
    return {None: items} | ({} if vertices is None else {"set_vertices": list_inputs(vertices)})


def _get_name(snapshot: Snapshot | str) -> str:
    return snapshot.snapshot if isinstance(snapshot, Snapshot) else snapshot


def _get_id(snapshot: Snapshot | str) -> int | None:
    return snapshot.snapshot_id if isinstance(snapshot, Snapshot) else None


def _get_job_id(job: Job | str) -> str:
    return job.job_id if isinstance(job, Job) else job
