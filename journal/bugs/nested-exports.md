# The exports `n` and `n/b` could both complete

- **Symptom.** In 3 of 6 runs, two such exports that finished together were both committed.
- **Cause.** `ExportDirectory.commitDraft` looked for a manifest and then renamed its draft, without a lock.
- **Fix.** The check and the rename hold the lock of the node's file store.
- **Test.** `ExportDirectoryTest.commitsOnlyOneOfTwoNestedExports`.
- **Limit.** The lock is one process's, so it does not order the commits of a deposed leader and its successor.
