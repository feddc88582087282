# A hung export directory blocked the reads of other large jobs

**Found by** a review of the code, and reproduced by a developer on three nodes of 320 MiB with a suspended FUSE mount.

**Symptom.** While a server-side export of a job with 20,000 long source ids hung, `distance` on another such job was `BUSY` until the directory returned.

**Cause.** The polls, the run and the writers of the parts pinned their job in `DecodedJobCache` while they accessed the directory.

**Fix.** They hold only a reference to the result, and pin it to plan the export or until 2 s after the encoding of a piece. If its memory is in use, a holder refuses the part, and the node that runs the export waits.

**What failed.** Without those 2 s, an export beside readers of another large job did not end in 300 s. It had taken 55 s before the change.

**Test.** `HungExportTest`.

**Cost.** Beside reads of other large jobs, an export may decode its job again or repeat a part.
