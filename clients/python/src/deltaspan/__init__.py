"""Client of a deltaspan cluster. Start with :class:`Client`."""

from deltaspan.client import Client
from deltaspan.config import ClientConfig
from deltaspan.errors import (
    BusyError,
    ConflictError,
    DataLostError,
    DeltaspanError,
    DistanceOverflowError,
    ForbiddenError,
    InputLostError,
    InsufficientCapacityError,
    InvalidInputError,
    JobCancelledError,
    NotFoundError,
    UnauthorizedError,
    UnavailableError,
    VerificationError,
    WaitTimeoutError,
)
from deltaspan.exports import ServerExport, UnfinishedExport
from deltaspan.models import (
    BackupSummary,
    ClusterRecovery,
    ClusterStatus,
    Job,
    LoadPreview,
    PrunePlan,
    Snapshot,
)
from deltaspan.results import MstResult, ShortestPath, SsspResult
from deltaspan.rows import Rows
from deltaspan.tokens import AuditEvent, DashboardToken, Identity, Token, Usage

__version__ = "0.3.0"

__all__ = [
    "AuditEvent",
    "BackupSummary",
    "BusyError",
    "Client",
    "ClientConfig",
    "ClusterRecovery",
    "ClusterStatus",
    "ConflictError",
    "DashboardToken",
    "DataLostError",
    "DeltaspanError",
    "DistanceOverflowError",
    "ForbiddenError",
    "Identity",
    "InputLostError",
    "InsufficientCapacityError",
    "InvalidInputError",
    "Job",
    "JobCancelledError",
    "LoadPreview",
    "MstResult",
    "NotFoundError",
    "PrunePlan",
    "Rows",
    "ServerExport",
    "ShortestPath",
    "Snapshot",
    "SsspResult",
    "Token",
    "UnauthorizedError",
    "UnavailableError",
    "UnfinishedExport",
    "Usage",
    "VerificationError",
    "WaitTimeoutError",
]
