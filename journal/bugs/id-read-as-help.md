# An id such as `-hub` printed the help with exit code 0

- **Found by** the independent tester of the clients, as a lead.
- **Symptom.** A script that called `distance JOB a -hub` got the usage text as its distance.
- **Cause.** The parser read the argument as `-h` and more short options.
- **Fix.** Short options are not clustered, so it is an unknown option. After `--`, it is an id.
- **Test.** `HelpTest.refusesArgumentThatStartsLikeTheHelpOption`.
- **Cost.** None; `-h` is the only short option.

`--source=-hub` was still refused, since picocli takes any option's value that starts with `-h` for an option. `VertexIdConsumer` reads the value, and refuses only the exact name of an option
(`HelpTest.acceptsSourceThatStartsLikeTheHelpOption`).
