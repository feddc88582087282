# A client could keep requests out of the audit log

**Found by** a model tester who did not write the code, and by reading.

**Symptom.** Three exports and three deletions with one `Deltaspan-Request-Id` gave two events. A percent-encoded URL pushed the path beyond the logged 300 characters.
A flood of refused requests displaced a node's other events, and the root token was logged like the user that it named.

**Cause.** The event trusted the client: its id came from the header and the path without the query, and its text from the raw URL. The files and queues dropped by age alone.

**Fix.**

- The header counts only where the rest of the event identifies the effect. Every response with data is an event of its own.
- The event describes the parsed path and the route's own query parameters, and has `root_token`.
- `FairQueue` decides what the files and both queues drop: the oldest event of the largest category (action and outcome) of the largest sender.

**Not chosen.** Refusing the requests of a user with many pending events makes a hung disk cost availability.

**Left.** A user who sends 64 MB of one kind of request displaces their own older events of that kind.

**Tests.** `AccountabilityTest.recordsEveryRequestOfARepeatedIdWithItsPath`, `AuditFilesTest.keepsEventsBesideAFloodOfOthers`.

**Cost.** A full `audit.jsonl` is merged into `audit.1.jsonl` instead of renamed, which reads 64 MB twice and needs 32 MB more of disk for that time. A retried export is two events.
