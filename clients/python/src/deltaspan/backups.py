"""Backups, which need an administrator's token."""

import os
from collections.abc import Iterable

from deltaspan.models import BackupSummary, Priority
from deltaspan.session import Session


class BackupMethods:
    """The part of :class:`Client` that manages backups.

    A ``location`` is a directory or ``s3://BUCKET/PREFIX`` under the nodes' export directory.
    ``snapshots`` selects snapshots with their results, and ``backup_id`` an earlier backup.
    """

    _session: Session

    def create_backup(
        self,
        location: str | os.PathLike[str],
        *,
        snapshots: str | Iterable[str] | None = None,
        priority: Priority | None = None,
    ) -> BackupSummary:
        """Back up snapshots, indexes and results, copying the parts that ``location`` lacks."""
        return self._run_backup_job("backup", location, snapshots, None, priority)

    def verify_backup(
        self,
        location: str | os.PathLike[str],
        *,
        snapshots: str | Iterable[str] | None = None,
        backup_id: str | None = None,
        priority: Priority | None = None,
    ) -> BackupSummary:
        """Read a backup, and raise ``InvalidInputError`` if a file is missing or damaged."""
        return self._run_backup_job("verify_backup", location, snapshots, backup_id, priority)

    def restore_backup(
        self,
        location: str | os.PathLike[str],
        *,
        snapshots: str | Iterable[str] | None = None,
        backup_id: str | None = None,
        priority: Priority | None = None,
    ) -> BackupSummary:
        """Add a backup's snapshots and results; raise ``ConflictError`` if a name is in use."""
        return self._run_backup_job("restore", location, snapshots, backup_id, priority)

    def _run_backup_job(
        self,
        kind: str,
        location: str | os.PathLike[str],
        snapshots: str | Iterable[str] | None,
        backup_id: str | None,
        priority: Priority | None,
    ) -> BackupSummary:
        if snapshots is not None:
            snapshots = [snapshots] if isinstance(snapshots, str) else list(snapshots)
        body = {
            "location": os.fspath(location),
            "snapshots": snapshots,
            "backup_id": backup_id,
            "priority": priority,
        }
        job = self._session.wait_until_complete(self._session.submit_job(kind, body).job_id)
        return BackupSummary.model_validate(job.summary and job.summary.backup)
