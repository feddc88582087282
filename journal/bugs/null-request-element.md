# A null element in a request got status 500

**Found by** the independent tester of the clients.

**Symptom.** `export-piece` with `"batch": [null]` failed with a `NullPointerException`.

**Cause.** Each list of a request had to refuse nulls by itself, and this one did not.

**Fix.** `JsonBodies` refuses a null in any array, and names it.

**Test.** `ResultQueriesTest.refusesInvalidRequest`.

**Cost.** None.
