# A lost commit was reported in an empty directory

- **Found by** `AbsentVoterTest.returningVoterRetainsAndReportsItsCommitAndStopsNothing`, once, on a busy host.
- **Symptom.** A returning voter reported two directories, and the first had no log. The log itself was kept, in the second.
- **Cause.** The voter creates `unreported-retained-*` and then moves the log into it. The reporting thread renamed the directory in between, so the move failed and was repeated.
- **Fix.** A directory counts only once it has content. The move is one rename, so no state lies between the two.
- **Rejected.** Filling the directory under another name first: a crash before its rename would keep the log but never report it.
- **Test.** `DivergedDirectoryTest`.
