# An export waited at 100% for a failed deletion

**Found by** a model tester of the fix of [repeated deletions](retried-delete-breaks-export.md), who did not write it.

**Symptom.** One `DELETE` of a cancellation got a 503. The next export of that name showed "export, 100%" for minutes.

**Cause.** The marker stays after a failed deletion, since a proxy may answer 503 and still forward the request. The next commit could not tell it from a cancellation that was under way, and was retried 100 times.

**Fix.** A process whose deletion has failed writes that into its marker. Such a marker, or one that is older than a minute, refuses the export with `CONFLICT` and the remaining minutes, already at its submission. A
younger one only delays it.

**Tests.** `ExportPublisherTest.publishesNothingWhileADelayedDeletionMayArrive` and `refusesTheNameAfterACrashDuringACancellation`.

**Cost.** The name is still blocked for 25 minutes. A cancellation that deletes for more than a minute also refuses the next export, as can clocks that differ by a minute. A submission lists `.claims/` once more.
