"""Exceptions, one per error code of the HTTP API."""

from deltaspan.messages import translate_options
from deltaspan.models import Job


class DeltaspanError(Exception):
    """Base class. ``code`` is the API's error code; ``job`` is set if a job caused the error."""

    code: str = "INTERNAL"
    job: Job | None = None


class InvalidInputError(DeltaspanError, ValueError):
    """A malformed argument, configuration or input row, or an unknown vertex id."""

    code = "INVALID_INPUT"


class UnauthorizedError(DeltaspanError):
    """The token is missing, wrong or revoked."""

    code = "UNAUTHORIZED"


class ForbiddenError(DeltaspanError):
    """The request needs the owner or an administrator."""

    code = "FORBIDDEN"


class NotFoundError(DeltaspanError, LookupError):
    """The job or snapshot does not exist."""

    code = "NOT_FOUND"


class ConflictError(DeltaspanError):
    """The name is bound, or the object is pinned or unfinished."""

    code = "CONFLICT"


class BusyError(DeltaspanError):
    """The cluster refused the request as busy until ``busy_timeout`` expired."""

    code = "BUSY"


class UnavailableError(DeltaspanError):
    """No node served the request until ``retry_timeout`` expired. Accepted jobs continue."""

    code = "UNAVAILABLE"


class InsufficientCapacityError(DeltaspanError):
    """The request needs more memory or disk than the cluster has."""

    code = "INSUFFICIENT_CAPACITY"


class DistanceOverflowError(DeltaspanError):
    """A shortest distance does not fit in 63 bits."""

    code = "DISTANCE_OVERFLOW"


class InputLostError(DeltaspanError):
    """The uploaded input was lost with its nodes in every attempt of a load."""

    code = "INPUT_LOST"


class DataLostError(DeltaspanError):
    """No readable copy of stored data exists."""

    code = "DATA_LOST"


class JobCancelledError(DeltaspanError):
    """The job was cancelled."""

    code = "CANCELLED"


class VerificationError(DeltaspanError):
    """The certificate check rejected a result; ``job.summary.violations`` has the causes."""

    code = "VERIFICATION_FAILED"


class WaitTimeoutError(DeltaspanError, TimeoutError):
    """The job was unfinished after ``timeout`` seconds. It continues."""

    code = "WAIT_TIMEOUT"


_CLASS_BY_CODE: dict[str, type[DeltaspanError]] = {
    error_class.code: error_class for error_class in DeltaspanError.__subclasses__()
} | {"TOO_LARGE": InvalidInputError}


def is_known_code(code: str) -> bool:
    """A gateway's own error may have the form of a node's, with another code."""
    return code in _CLASS_BY_CODE


def create_error(code: str, message: str, job: Job | None = None) -> DeltaspanError:
    """Return the exception for ``code``; an unknown code gets the base class."""
    error = _CLASS_BY_CODE.get(code, DeltaspanError)(translate_options(message))
    error.code = code
    error.job = job
    return error
