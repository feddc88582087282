# A trailing `--json` printed no document after a bad value

- **Found by** the independent tester of the clients.
- **Symptom.** `job list --limit x --json` exited with 2 and an empty standard output.
- **Cause.** The parser stops at the first bad value.
- **Fix.** The report of a usage error looks for the option in all arguments before `--`.
- **Test.** `HelpTest.printsJsonErrorIfTheOptionFollowsABadValue`.
- **Cost.** None.
