# `token create --output -` wrote a file named `-`

- **Found by** a review of the command line.
- **Symptom.** Nothing reached a pipe, and the new token lay in the working directory.
- **Cause.** Unlike the exports, the command did not test its path for standard output.
- **Fix.** It prints the user's `client.json` for `-` and `/dev/stdout`.
- **Test.** `TokenTest.writesTheClientConfigToStandardOutput`.
- **Cost.** None.
