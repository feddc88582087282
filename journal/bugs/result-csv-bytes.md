# The CSV of a stored result changed its bytes with the upgrade

**Found by** the independent tester of the clients.

**Symptom.** A result with the id `NA` printed `NA` on fe5e171, and `"NA"` afterwards.

**Cause.** The quoting that an [exported snapshot](export-round-trip.md) needs was added to the encoder that results share.

**Fix.** Only an edge list gets it.

**Test.** `CsvTextTest.quotesOnlyInAnEdgeListWhatALoadWouldChange`.

**Cost.** None.
