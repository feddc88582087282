"""Queries on the stored result of a complete job."""

from __future__ import annotations

import json
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any, Literal, TypeAlias
from urllib.parse import quote, urlencode

import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

from deltaspan import values
from deltaspan.errors import InvalidInputError, VerificationError
from deltaspan.flows import Demands, FlowRows
from deltaspan.inputs import ArrowStream
from deltaspan.loading import format_columns
from deltaspan.models import Job, JobSummary, Priority, Snapshot
from deltaspan.rows import Rows
from deltaspan.session import Session
from deltaspan.transport import format_path
from deltaspan.values import VertexId, VertexIds, Weight

Pairs: TypeAlias = "pd.DataFrame | ArrowStream | Iterable[tuple[VertexId, VertexId]]"


@dataclass(frozen=True)
class ShortestPath:
    """``vertices`` is in the direction of travel, and ``edge_ids`` has one entry less."""

    distance: Weight
    vertices: list[VertexId]
    edge_ids: list[int]
    _edges: list[dict[str, Any]] = field(repr=False, compare=False)
    _snapshot: Snapshot = field(repr=False, compare=False)

    def to_pandas(self) -> pd.DataFrame:
        """Return the rows of :meth:`to_arrow` as a DataFrame."""
        return values.convert_to_pandas(self.to_arrow())

    def to_arrow(self) -> pa.Table:
        """Return ``edge_id, source, target, weight, distance`` in the direction of travel.

        Each summed attribute adds a column with its sum up to the edge's target.
        """
        columns = {"edge_id": pa.array(self.edge_ids, pa.int64())}
        for name in ("source", "target"):
            texts = [edge[name] for edge in self._edges]
            columns[name] = values.create_id_array(texts, self._snapshot.id_type)
        for name in ("weight", "distance"):
            texts = [edge[name] for edge in self._edges]
            columns[name] = values.create_weight_array(texts, self._snapshot.weight_type)
        for name in self._edges[0].get("sums", ()) if self._edges else ():
            texts = [edge["sums"][name] for edge in self._edges]
            column_name = f"{name}_sum" if name in columns else name
            columns[column_name] = values.create_weight_array(texts, "decimal")
        return pa.table(columns)


class _Result:
    def __init__(self, session: Session, job: Job, snapshot: Snapshot) -> None:
        self.job = job
        self.snapshot = snapshot
        self._session = session
        self._summary = job.summary or JobSummary()

    def __repr__(self) -> str:
        return f"{type(self).__name__}(job_id={self.job_id!r}, snapshot={self.job.snapshot!r})"

    @property
    def job_id(self) -> str:
        return self.job.job_id

    def _run_verification(self, sources: list[str] | None, priority: Priority | None) -> Job:
        body = {"job_id": self.job_id, "sources": sources, "priority": priority}
        submitted = self._session.submit_job("verify", body)
        job = self._session.wait_until_complete(submitted.job_id)
        summary = job.summary or JobSummary()
        if not summary.valid:
            violations = "; ".join(summary.violations)
            error = VerificationError(f"the result of {self.job_id} is wrong: {violations}")
            error.job = job
            raise error
        return job


class SsspResult(_Result):
    """The distances from each source of a job to every vertex. They stay on the cluster."""

    @property
    def direction(self) -> str:
        """``outbound`` for distances from the sources, and ``inbound`` for those to them."""
        return self._summary.direction

    @property
    def sources(self) -> list[VertexId]:
        """The distinct sources, in the order of submission."""
        return [values.parse_id(row.source, self.snapshot.id_type) for row in self._summary.sources]

    def get_summary(self) -> pd.DataFrame:
        """Return ``source, reached_count, max_distance, distance_sum``, one row per source."""
        rows = self._summary.sources
        weight_type = self.snapshot.weight_type
        # A sum of integer distances can exceed 64 bits.
        sum_type = "decimal" if weight_type == "integer" else weight_type
        columns = {
            "source": values.create_id_array([row.source for row in rows], self.snapshot.id_type),
            "reached_count": [row.reached_count for row in rows],
            "max_distance": values.create_weight_array(
                [row.max_distance for row in rows], weight_type
            ),
            "distance_sum": values.create_weight_array(
                [row.distance_sum for row in rows], sum_type
            ),
        }
        return values.convert_to_pandas(pa.table(columns))

    def get_distance(self, source: VertexId, vertex: VertexId) -> Weight | None:
        """Return the distance, or None if ``vertex`` is unreachable."""
        text = self._fetch_pair("distance", source, vertex).get("distance")
        return None if text is None else values.parse_weight(text, self.snapshot.weight_type)

    def get_sums(
        self, source: VertexId, vertex: VertexId, sum_attributes: str | Iterable[str]
    ) -> dict[str, Decimal] | None:
        """Return each attribute's sum along the route, or None if ``vertex`` is unreachable."""
        sums = self._fetch_pair("distance", source, vertex, sum_attributes).get("sums")
        return None if sums is None else {name: Decimal(text) for name, text in sums.items()}

    def get_path(
        self, source: VertexId, vertex: VertexId, *, sum_attributes: str | Iterable[str] = ()
    ) -> ShortestPath | None:
        """Return a shortest path, always the same one, or None if ``vertex`` is unreachable."""
        response = self._fetch_pair("path", source, vertex, sum_attributes)
        if response.get("distance") is None:
            return None
        edges = response["edges"]
        first_vertex = edges[0]["source"] if edges else response["source"]
        vertices = [first_vertex, *(edge["target"] for edge in edges)]
        return ShortestPath(
            values.parse_weight(response["distance"], self.snapshot.weight_type),
            [values.parse_id(text, self.snapshot.id_type) for text in vertices],
            [int(edge["edge_id"]) for edge in edges],
            edges,
            self.snapshot,
        )

    def select_rows(
        self,
        *,
        sources: VertexIds | None = None,
        targets: VertexIds | None = None,
        max_distance: Weight | str | None = None,
        nearest: bool = False,
        pairs: Pairs | None = None,
        nearest_count: int | None = None,
        base: SsspResult | Job | str | None = None,
        omit_unreached: bool = False,
        skip_unknown_ids: bool = False,
        routes: bool = False,
        predecessors: bool = False,
        sum_attributes: str | Iterable[str] = (),
        geometry: bool = False,
    ) -> Rows:
        """Select rows ``source, vertex, distance``; by default one per source and reached vertex.

        The nodes apply the filters, which combine freely. ``max_distance`` is inclusive. Each of
        ``targets`` gets its rows, with a null distance where it is unreachable or too far. With
        ``nearest``, a vertex gets only the row of its nearest source. The other keywords are the
        options of ``deltaspan export``; ``pairs`` is a table of ``source, vertex`` or has tuples.
        """
        filters = {
            "sources": _format_source_filter(sources),
            "targets": None if targets is None else values.format_ids("targets", targets),
            "max_distance": values.format_weight(max_distance),
            "nearest": nearest,
            "pairs": None if pairs is None else values.format_pairs(pairs),
            "nearest_count": nearest_count,
            "base": base if base is None or isinstance(base, str) else base.job_id,
            "omit_unreached": omit_unreached or None,
            "skip_unknown_ids": skip_unknown_ids or None,
            "routes": routes or None,
            "predecessors": predecessors or None,
            "sum": _list_names(sum_attributes) or None,
            "geometry": geometry or None,
        }
        return Rows(self._session, format_path("jobs", self.job_id), filters)

    def select_routes(self, pairs: Pairs, **options: Any) -> Rows:
        """Select the edges of each pair's route. ``options`` are those of :meth:`select_rows`."""
        return self.select_rows(pairs=pairs, routes=True, **options)

    def select_edge_flows(
        self,
        demands: Demands,
        *,
        columns: Mapping[str, str] | Sequence[str] | None = None,
        skip_unknown_ids: bool = False,
        geometry: bool = False,
        skip_lines: int = 0,
        keep_totals: bool = False,
        decimal_separator: Literal[".", ","] | None = None,
        allow_missing_newline: bool = False,
    ) -> Rows:
        """Select ``edge_id, source, target, flow``: the sum of ``demands`` over their routes.

        ``demands`` is a table or a file of ``source, vertex, demand``; ``columns`` maps these roles
        to other names, or lists them in order. The demand without a route is logged.
        """
        options = {
            "columns": json.dumps(format_columns(columns)) if columns else None,
            "skip_unknown_ids": skip_unknown_ids,
            "geometry": geometry,
            "skip_lines": skip_lines,
            "keep_totals": keep_totals,
            "decimal_separator": decimal_separator,
            "allow_missing_newline": allow_missing_newline,
        }
        return FlowRows(self._session, format_path("jobs", self.job_id), demands, options)

    def get_edge_flows(self, demands: Demands, **options: Any) -> pd.DataFrame:
        """Return the rows of :meth:`select_edge_flows`."""
        return self.select_edge_flows(demands, **options).to_pandas()

    def get_distance_table(
        self, targets: VertexIds, *, sources: VertexIds | None = None
    ) -> pd.DataFrame:
        """Return a row per source and a column per target, in order; NA if unreachable.

        A repeated id repeats its row or column.
        """
        target_ids = values.format_ids("targets", targets)
        source_ids = [row.source for row in self._summary.sources]
        if sources is not None:
            source_ids = values.format_ids("sources", sources)
        rows = self.select_rows(
            sources=dict.fromkeys(source_ids), targets=dict.fromkeys(target_ids)
        ).to_arrow()
        return _pivot_distances(
            rows,
            values.create_id_array(source_ids, self.snapshot.id_type),
            values.create_id_array(target_ids, self.snapshot.id_type),
        )

    def get_vertices_within(self, source: VertexId, max_distance: Weight | str) -> pd.DataFrame:
        """Return ``source, vertex, distance`` for each vertex at most ``max_distance`` away."""
        return self.select_rows(sources=source, max_distance=max_distance).to_pandas()

    def get_nearest_sources(self, targets: VertexIds | None = None) -> pd.DataFrame:
        """Return ``source, vertex, distance`` with the nearest source of each reached vertex."""
        return self.select_rows(targets=targets, nearest=True).to_pandas()

    def verify_result(
        self, sources: VertexIds | None = None, *, priority: Priority | None = None
    ) -> Job:
        """Check the distances by certificate on the cluster, or raise ``VerificationError``."""
        return self._run_verification(_format_source_filter(sources), priority)

    def _fetch_pair(
        self,
        resource: str,
        source: VertexId,
        vertex: VertexId,
        sum_attributes: str | Iterable[str] = (),
    ) -> Any:
        pair = {
            "source": values.format_id("source", source),
            "vertex": values.format_id("vertex", vertex),
        }
        if names := _list_names(sum_attributes):
            pair["sum"] = json.dumps(names)
        path = f"{format_path('jobs', self.job_id, resource)}?{urlencode(pair, quote_via=quote)}"
        return json.loads(self._session.transport.fetch_path(path))


def _list_names(names: str | Iterable[str]) -> list[str]:
    return [names] if isinstance(names, str) else list(names)


def _pivot_distances(rows: pa.Table, sources: pa.Array, targets: pa.Array) -> pd.DataFrame:
    """``rows`` has one row per distinct pair. ``DataFrame.pivot`` is several times slower."""
    distinct_sources, distinct_targets = sources.unique(), targets.unique()
    source_count = len(distinct_sources)
    target_indexes = pc.index_in(rows["vertex"], distinct_targets).cast("int64")
    source_indexes = pc.index_in(rows["source"], distinct_sources)
    order = pc.sort_indices(pc.add(pc.multiply(target_indexes, source_count), source_indexes))
    distances = rows["distance"].take(order)
    columns = {
        position: pd.arrays.ArrowExtensionArray(distances.slice(index * source_count, source_count))
        for position, index in enumerate(pc.index_in(targets, distinct_targets).to_pylist())
    }
    frame = pd.DataFrame(columns, pd.RangeIndex(source_count), copy=False)
    if source_count < len(sources):
        frame = frame.take(pc.index_in(sources, distinct_sources).to_pylist())
    frame.index = pd.Index(sources.to_pylist(), name="source")
    frame.columns = pd.Index(targets.to_pylist(), name="target")
    return frame


def _format_source_filter(sources: VertexIds | None) -> list[str] | None:
    """An emptied Series must not select all sources, as it would in a verification."""
    source_ids = None if sources is None else values.format_ids("sources", sources)
    if source_ids == []:
        raise InvalidInputError("sources is empty; pass None for all sources of the job")
    return source_ids


class MstResult(_Result):
    """A minimum spanning forest. Its edges stay on the cluster."""

    @property
    def edge_count(self) -> int:
        return self._summary.edge_count

    @property
    def component_count(self) -> int:
        return self._summary.component_count

    @property
    def total_weight(self) -> Weight:
        return values.parse_weight(self._summary.total_weight, self.snapshot.weight_type)

    @property
    def lower_bound(self) -> float | None:
        """With terminals, no forest that connects them weighs less. It is the nearest float."""
        return None if self._summary.lower_bound is None else float(self._summary.lower_bound)

    def select_rows(self, *, geometry: bool = False) -> Rows:
        """Select the rows ``edge_id, source, target, weight``, one per edge of the forest."""
        return Rows(self._session, format_path("jobs", self.job_id), {"geometry": geometry or None})

    def get_edges(self) -> pd.DataFrame:
        """Return the rows of :meth:`select_rows`."""
        return self.select_rows().to_pandas()

    def verify_result(self, *, priority: Priority | None = None) -> Job:
        """Check the forest by certificate on the cluster, or raise ``VerificationError``."""
        return self._run_verification(None, priority)
