# A comment in the default order stopped a load

- **Found by** the independent tester of the clients.
- **Symptom.** An edge list below `# Weighted origin-destination matrix` was refused as having another column order. Commit fe5e171 loads it.
- **Cause.** A weight that the comment does not name counted as preceding the source.
- **Fix.** A comment without a weight's name is prose if a hyphen joins the endpoints.
- **What failed.** Taking any word after the target for the weight. The next tester showed that `# fare,origin,destination zone` then loaded the fare as the source. `# Daily origin destination flows` has that form, and stays refused.
- **Test.** `AmbiguousInputTest.loadsOrdinaryFiles`.
- **Open.** `AmbiguousInputTest.skipsProseThatNamesTheEndpointsAfterAnotherWord` is expected to fail. The opposite error is [fixed](commented-names-skipped.md).
