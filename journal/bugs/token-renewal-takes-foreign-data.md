# Renewing a token takes the data of the name's earlier user

**Found by** a model tester who did not write the code. **Not changed.**

A second `ada` who renews her token with `--inherit` also gets what the first one left as `ada~revoked`. That is what the option's help has promised since 0.2.0, and two tests pin it:
it is the only way to repair a forgotten `--inherit`. The two cases are the same sequence of commands, so telling them apart needs a new option. The manual now says that a new person needs a new name.
