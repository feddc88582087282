# A backup made the uncertain dates of earlier releases certain

- **Found by** a review of the code.
- **Symptom.** After a restore, `prune --older-than` could take an item of 0.2.0 for older than it is.
- **Cause.** Such an item gets its latest possible date from the catalog's uncertain periods when it is read. A backup had neither that date nor the periods.
- **Fix.** `Catalog.findCapturedBackup` completes the dates. The log entry and the manifest's format are unchanged.
- **Test.** `CatalogTest.keepsTheCapturedContentsOfABackupUntilItsJobEnds`.
