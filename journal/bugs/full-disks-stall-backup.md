# With full disks, a backup was accepted and then stalled

- **Found by** a model tester who did not write the code.
- **Symptom.** With three or more of five disks full, backups, verifications and server-side exports stayed at 0% for 100 attempts, and then failed with `UNAVAILABLE`.
- **Cause.** These kinds counted as needing no disk, but each of their tasks stores its totals as a replicated blob.
- **Fix.** They run only on nodes with free disk. With too few of those, a submission is refused with `INSUFFICIENT_CAPACITY`, and an accepted job fails with it after the usual wait. They still need no headroom, so a cluster that has filled its own capacity can be backed up.
- **Test.** `FullDiskTest.readsAndDeletesAfterRestartsWithoutAFreeByte`.
- **Cost.** They now need 64 MiB free on three machines, where the status says `full_disk`, instead of 32 MiB.
