"""Response bodies of the HTTP API. Unknown fields are ignored, so newer nodes may add some."""

from datetime import datetime
from typing import Literal

from pydantic import BaseModel, ConfigDict

IdType = Literal["integer", "text"]
WeightType = Literal["integer", "decimal", "float64"]
Priority = Literal["low", "normal", "high"]
JobState = Literal["queued", "running", "complete", "failed", "cancelled"]


class Model(BaseModel):
    # The input of a configuration or a token has a secret.
    model_config = ConfigDict(frozen=True, defer_build=True, hide_input_in_errors=True)


class ErrorResponse(Model):
    code: str
    message: str


class Search(Model):
    """How shortest paths from ``source_count`` sources are computed, why, and roughly how fast."""

    method: str
    reason: str
    source_count: int
    expected_seconds: float


class Snapshot(Model):
    """A stored graph. ``notes`` tell how the input was read.

    A method that is given this object raises ``NotFoundError`` once the snapshot is deleted, even
    if another one has its name.
    """

    snapshot: str
    snapshot_id: int | None = None
    vertex_count: int
    edge_count: int
    directed: bool
    id_type: IdType
    weight_type: WeightType
    exact_sums: bool = False
    attributes: list[str] = []
    has_coordinates: bool = False
    cell_count: int
    size_bytes: int
    index_state: str
    index_job_id: str | None = None
    search: Search | None = None
    base: str | None = None
    user: str
    created_at: datetime
    notes: list[str]


class PreviewColumn(Model):
    name: str | None = None
    role: str


class PreviewLine(Model):
    line_number: int
    reason: str
    text: str


class PreviewEdge(Model):
    """The values are text. A weight is ``None`` if its arc does not exist."""

    edge_id: str | None = None
    source: str
    target: str
    weight: str | None = None
    reverse_weight: str | None = None


class PreviewFile(Model):
    name: str
    format: str
    separator: str | None = None
    columns: list[PreviewColumn]
    skipped_lines: list[PreviewLine]
    edges: list[PreviewEdge]
    notes: list[str]


class LoadPreview(Model):
    """How a load would read the start of the first of its ``file_count`` files."""

    file_count: int
    files: list[PreviewFile]


class JobProgress(Model):
    phase: str
    fraction: float
    remaining_seconds: float | None = None
    restart: str | None = None


class SourceSummary(Model):
    source: str
    reached_count: int
    max_distance: str
    distance_sum: str


class BackupSummary(Model):
    """What a job has backed up, verified or restored. A shared part counts once."""

    location: str
    backup_id: str
    created_at: datetime
    snapshot_count: int
    job_count: int
    part_count: int
    transferred_part_count: int
    transferred_bytes: int


class JobSummary(Model):
    """Ids and distances are strings here; the result classes convert them."""

    sources: list[SourceSummary] = []
    edge_count: int = 0
    total_weight: str = "0"
    component_count: int = 0
    direction: str = "outbound"
    terminal_count: int | None = None
    lower_bound: str | None = None
    valid: bool | None = None
    violations: list[str] = []
    backup: BackupSummary | None = None


class JobMetrics(Model):
    superstep_count: int
    bytes_sent: int
    frame_count: int
    relaxations_per_arc: float
    work_imbalance: float
    attempt_count: int
    result_bytes: int
    elapsed_seconds: float


class Job(Model):
    """The state of a job at the time of the request. ``notes`` tell if it lacks the index."""

    job_id: str
    kind: str
    state: JobState
    snapshot: str
    snapshot_id: int | None = None
    user: str
    priority: Priority = "normal"
    submitted_at: datetime
    progress: JobProgress | None = None
    summary: JobSummary | None = None
    metrics: JobMetrics
    error: ErrorResponse | None = None
    indexed: bool | None = None
    search: Search | None = None
    notes: list[str] = []

    @property
    def is_finished(self) -> bool:
        return self.state not in ("queued", "running")


class PrunePlan(Model):
    """The ids of jobs and the names of snapshots."""

    jobs: list[str]
    snapshots: list[str]


class Node(Model):
    """``fault`` names what is wrong with its machine, and ``fault_detail`` the measurement.

    ``speed_percent`` is set while it gets much less processor time than the median node.
    ``draining`` holds until its drain has finished, also while it is down.
    """

    id: int
    machine: str
    zone: str
    state: str
    draining: bool = False
    voter: bool
    leader: bool
    pid: int
    http_address: str
    disk_bytes: int
    fault: str | None = None
    fault_detail: str | None = None
    speed_percent: int | None = None


class ClusterStatus(Model):
    """``write_refusal`` tells why loads and jobs are refused, if they are.

    ``headroom_bytes`` is the part of ``capacity_bytes`` that new jobs may take, per copy. It is
    negative if the disks lack the room to restore the copies of lost machines.
    Until ``uncounted_node_count`` is 0, a new leader's counts of parts may be too low.
    ``collection_suspension`` names a lost commit for which garbage collection is suspended.
    ``fork_notice`` names running nodes of another history of this cluster, or of another cluster.
    """

    version: str
    nodes: list[Node]
    under_replicated_count: int
    lost_count: int
    misplaced_count: int
    uncounted_node_count: int = 0
    pending_audit_count: int = 0
    capacity_bytes: int
    headroom_bytes: int
    write_refusal: str | None = None
    collection_suspension: str | None = None
    suspension_id: str | None = None
    fork_notice: str | None = None


class ClusterRecovery(Model):
    """The absent voters for which a cluster waits, each as its machine and address."""

    recovery_id: str
    absent_voters: list[str]
