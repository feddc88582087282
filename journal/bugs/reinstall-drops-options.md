# `install-node` dropped the options that it was not given

- **Found by** a model that used the product as an operator.
- **Symptom.** `install-node --join … --memory 1g` on an installed machine removed its `--machine`, `--listen` and `--tls`, and every other line of `node.env`.
- **Cause.** The script wrote `node.env` from its arguments alone.
- **Fix.** It keeps each stored option whose name is not among the arguments, and all other lines. `--join` is no longer needed to change an option.
- **Test.** `ScriptTest.keepsTheSettingsThatAReinstallationDoesNotName`.
- **Cost.** An option is removed by editing `node.env`.
