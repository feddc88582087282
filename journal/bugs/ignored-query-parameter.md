# A pinned `snapshot_id` in the query was ignored

**Found by** a tester, as a suspected wrong answer, and reproduced by a developer with curl.

**Symptom.** After a snapshot was deleted and its name loaded again, `mst`, `sssp` and the three export requests with `?snapshot_id=` of the first answered from the second.

**Cause.** These routes read the id only from the body, `compare` not at all, and the server ignored every query parameter that a handler did not read.

**Fix.** All six take the id from the query, and refuse one that differs from the body's. A route that needs a token refuses an undeclared or repeated parameter,
such as `snapshot_id` on a derivation, which takes `base_id`, or `nearest` on an export.

**Test.** `HttpApiTest.checksSnapshotIdOfQuery` and `refusesQueryParameterWithoutEffect`. All ten cases fail without the fix.

**Cost.** A program that adds parameters of its own is refused. `bin/compare-transfers` did, to number its uploads.
