# A file that changed during its load gave an internal error

- **Found by** a model tester who did not write the code.
- **Symptom.** Exit code 1 and an `UncheckedIOException` without the file's name, for chunks of 64 KiB or more.
- **Cause.** `InputSource.openUnchangedFile` threw an unchecked exception that only one of its two callers converted.
- **Fix.** It throws the `INVALID_INPUT` error itself.
- **Test.** `InputSourceTest.namesAFileThatIsReplacedOrDeletedBeforeAnyRead`.
