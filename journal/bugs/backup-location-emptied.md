# A backup completed without most of its parts

- **Found by** a model tester who did not write the code.
- **Symptom.** A location that was emptied or unmounted during the last task got a manifest, and the job succeeded.
- **Cause.** The last stage took a new number if its marker was gone, and checked no part.
- **Fix.** The catalog records the backup's id with its contents. The commit lists all parts and requires the marker, and checks the marker again after the manifest.
- **Test.** `ObjectStorageFaultTest.failsABackupWhoseLocationIsEmptied`.
- **Cost.** Each artifact is listed twice per backup.
