# Artifact ids repeated after a restore of all voters

**Found by** a reading of the code, and reproduced by the developer of voter recovery.

**Symptom.** Of eight nodes, the five voters were backed up, a graph was loaded, and the voters were restored. With the wall clock fixed at 500,000 s after the first load,
another load failed with `a duplicate write has digest …`, in one of three runs: its id named a blob on a node that had not been restored.
No wrong answer was seen, but a node that is not a target of the new write would trust its old copy.

**Cause.** A term's first id was `term * 10^9` plus the clock's milliseconds modulo 5 * 10^8. Restored voters repeat terms, and that offset repeats after 5.8 days.
With n lost and m new artifacts in a repeated term, a later restore had a chance of about (n + m) / (5 * 10^8).

**Fix.** Each leader puts its clock's microseconds at the start of its term into its entries, as `artifact_id_base`, and new ids exceed it. That needs no
knowledge of a restore, so it also covers volume snapshots and two rebuilds from one log. Entries without the field keep their effect.

**Rejected.** Skipping terms after a recovery from copies: a second restore of the same backup skips to the same term.

**Test.** `VoterLossTest.allocatesArtifactIdsAboveTheLostOnesAfterAllLogsWereRestored`.

**Cost.** 36 bytes in each log entry. New artifact and snapshot ids have 16 digits, below 2^53 until the year 2255.
If a clock is behind the ids, the base follows its milliseconds modulo 5 * 10^8, and a collision is again merely improbable.
