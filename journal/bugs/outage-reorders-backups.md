# Two backups during an outage got swapped numbers

- **Found by** a model tester who did not write the code.
- **Symptom.** The backup with the older state got the higher number, so a restore lacked a snapshot that the last backup had confirmed. Two clusters could also take one number.
- **Cause.** The state was captured before the number was taken, and a retry kept the state. Taking a number was a listing and an unconditional write.
- **Fix.** A job claims a number exclusively, and one log entry then records it with the state. After a failure it claims a new one. It first does so for the earlier backups of its location, so submissions, numbers and states have one order.
- **Test.** `ObjectStorageFaultTest.numbersBackupsInTheOrderOfTheirSubmissionsAfterAnOutage` and `BackupNumbersTest`. `FourthReleaseClusterTest` restores a backup of 0.3.0.
- **Cost.** Numbers can have gaps. The marker is now `running/NUMBER`, and `CaptureContents` has a new field. A backup that 0.3.0 left unfinished keeps its state and takes a new number.
