# Backups of five former voters outrank the cluster

- **Found by** a developer who ran a lead on eleven processes.
- **Symptom.** All five votes had moved to other machines. The five former voters were restored from old backups and started while every other node was paused. They elected a leader and served the old catalog.
  On contact, that leader refused with `DATA_LOST`, and the current voters still listed both snapshots. But a worker of both catalogs had followed it. Once the former voters were stopped, that worker made the current leader refuse too, and the cluster did not answer after a restart beside it. Without such a worker, the current voters went on.
- **Cause.** A recovery from copies takes its term from the clock, so that it follows the history that it replaces.
- **Open.** No fix was tried: the five nodes see exactly what they see after an intended restore of all voters, which must recover by itself and outrank the workers' term. More than two disks are rolled back. The remedy for a discarded history applies to the worker; it was not run in this case.
- **Test.** `ObsoleteBackupsTest.backupsOfFiveFormerVotersFormNoSecondCluster` is expected to fail.
