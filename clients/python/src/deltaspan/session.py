"""What a client shares with its results: the transport, progress bars and job waiting."""

from __future__ import annotations

import math
import re
import sys
import time
import uuid
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

from deltaspan.connector import Request
from deltaspan.errors import WaitTimeoutError, create_error
from deltaspan.models import ErrorResponse, Job, Snapshot
from deltaspan.progress import ProgressBar
from deltaspan.transport import DeadlineExceededError, Transport, create_post, format_path, logger

POLL_MILLIS = 900
# How long the last poll of a wait may take, so that timeout=0 still returns a finished job.
_POLL_GRACE_SECONDS = 5
_BAR_DELAY_SECONDS = 0.5
_JOB_BAR_FORMAT = "{l_bar}{bar}| [{elapsed}{postfix}]"
_REINDEX_COMMAND = re.compile(r"run 'deltaspan snapshot reindex (\S+)'")
_REINDEX_CALL = r'call reindex_snapshot("\1")'


@dataclass(frozen=True)
class Session:
    transport: Transport
    show_progress: bool | None
    _logged_notes: set[tuple[str, str]] = field(default_factory=set)

    def create_bar(self, description: str, total: float | None, **options: Any) -> ProgressBar:
        """Return a progress bar. By default it is visible on a terminal and in a notebook."""
        is_visible = self.show_progress
        if is_visible is None:
            is_visible = "ipykernel" in sys.modules or bool(sys.stderr and sys.stderr.isatty())
        return ProgressBar(
            desc=description,
            total=total,
            disable=not is_visible,
            delay=0 if self.show_progress else _BAR_DELAY_SECONDS,
            miniters=0,
            **options,
        )

    def submit_job(
        self, kind: str, body: Mapping[str, Any], idempotency_key: str | None = None
    ) -> Job:
        request = create_post(format_path("jobs", kind), body, idempotency_key or str(uuid.uuid4()))
        return self._log_notes(Job.model_validate_json(self.transport.send_request(request)))

    def fetch_snapshot(self, name: str, snapshot_id: int | None) -> Snapshot:
        """With ``snapshot_id``, raise ``NotFoundError`` if another snapshot has the name."""
        path = format_path("snapshots", name, snapshot_id=snapshot_id)
        return Snapshot.model_validate_json(self.transport.fetch_path(path))

    def fetch_job(self, job_id: str, wait_millis: int = 0, deadline: float = math.inf) -> Job:
        path = f"{format_path('jobs', job_id)}?wait_millis={wait_millis}"
        request = Request("GET", path, deadline=deadline)
        return Job.model_validate_json(self.transport.send_request(request))

    def wait_until_finished(self, job_id: str, timeout: float | None = None) -> Job:
        """Return the job once it is complete, failed or cancelled."""
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        logged_restart = None
        job = None
        with self.create_bar(job_id, 1, bar_format=_JOB_BAR_FORMAT) as bar:
            while True:
                remaining_millis = max(0, 1000 * (deadline - time.monotonic()))
                wait_millis = int(min(POLL_MILLIS, remaining_millis))
                try:
                    job = self.fetch_job(job_id, wait_millis, deadline + _POLL_GRACE_SECONDS)
                except DeadlineExceededError as cause:
                    message = f"the state of {job_id} is unknown after {timeout} s: {cause}"
                    raise _create_timeout_error(message, job) from None
                _update_job_bar(bar, self._log_notes(job))
                if job.is_finished:
                    return job
                if job.progress and job.progress.restart not in (None, logged_restart):
                    logged_restart = job.progress.restart
                    logger.warning("%s: %s", job_id, logged_restart)
                if time.monotonic() >= deadline:
                    raise _create_timeout_error(f"{job_id} is {job.state} after {timeout} s", job)

    def wait_until_complete(self, job_id: str, timeout: float | None = None) -> Job:
        """Return the complete job, or raise the error with which it ended."""
        job = self.wait_until_finished(job_id, timeout)
        if job.state == "complete":
            return job
        cause = job.error or ErrorResponse(code="CANCELLED", message="it was cancelled")
        raise create_error(cause.code, f"{job.kind} {job_id}: {cause.message}", job)

    def _log_notes(self, job: Job) -> Job:
        for note in job.notes:
            if (job.job_id, note) not in self._logged_notes:
                self._logged_notes.add((job.job_id, note))
                logger.warning("%s: %s", job.job_id, _REINDEX_COMMAND.sub(_REINDEX_CALL, note))
        return job


def _create_timeout_error(message: str, job: Job | None) -> WaitTimeoutError:
    error = WaitTimeoutError(message)
    error.job = job
    return error


def _update_job_bar(bar: ProgressBar, job: Job) -> None:
    status: str = job.state
    fraction = 1.0 if job.state == "complete" else bar.n
    if job.progress and not job.is_finished:
        status, fraction = job.progress.phase, job.progress.fraction
        if job.progress.remaining_seconds is not None:
            status += f", {bar.format_interval(job.progress.remaining_seconds)} left"
    bar.set_description(f"{job.kind} {job.job_id}", refresh=False)
    bar.set_postfix_str(status, refresh=False)
    bar.update(fraction - bar.n)
