# An error about `client.json` printed the token

- **Found by:** the independent tester of the clients.
- **How it showed:** A token without quotes, or with a line break, appeared in the error message.
- **Cause:** The messages of the JSON parser and of both HTTP libraries quote their input.
- **Fix:** A parse error reports only the line and column, and both clients check the token's characters themselves. Python's validation
  errors and the `toString` of Java's tokens hide the secret too. The reader of `credentials.json` already reported only the type of the
  failure.
- **Test:** `ClientConfigTest`; `test_refuses_malformed_token_without_quoting_it`.
- **Cost and limits:** None.
