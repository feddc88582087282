# An export above `--max-size` asked to try again later

- **Found by** a model tester who did not write the code.
- **Symptom.** It exited with 3, on which a script waits and repeats the command.
- **Cause.** The limit shared its refusal with a full directory, whose space can return.
- **Fix.** It exits with 5, like any job that is too large. The error code stays `INSUFFICIENT_CAPACITY`.
- **Test.** `ResultQueriesTest`.
