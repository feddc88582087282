# A comment in the default order stopped a load

- **Found by** the independent tester of the clients.
- **Symptom.** An edge list below `# Weighted origin-destination matrix` was refused as having another column order. Commit fe5e171 loads it.
- **Cause.** A weight that the comment does not name counted as preceding the source.
- **Fix.** Such a weight may be any word after the target. `toll charge source target` has none, and stays refused.
- **Test.** `AmbiguousInputTest.loadsOrdinaryFiles`.
- **Cost.** A header with an unknown weight first and a surplus word after the target is skipped as prose.
