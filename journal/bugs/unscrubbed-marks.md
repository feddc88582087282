# An unreadable mark of a running voter went unnoticed

- **Found by** the independent tester of the read errors.
- **Symptom.** With a bad sector under `creation-time`, redundancy stayed full, but the log did not count in the next recovery.
- **Cause.** A restart [must read the marks](read-error-forgets-log.md), and the scrubber read none.
- **Fix.** Its full pass reads them from the device.
- **Test.** `ReadErrorTest.runningVoterReplacesALogWithAnUnreadableCreationTime`.
- **Cost.** A few small reads per pass.
