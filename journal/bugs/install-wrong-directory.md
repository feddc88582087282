# `install-node` accepted directories that the service would not find

**Found by** a review of the operator's tools, and reproduced by a developer below a temporary `DESTDIR`.

**Symptom.** The script exited with 0 for an `--import-dir` that does not exist, and for a relative `--import-dir` or `--export-dir`, which the service resolves against `/`.

**Cause.** It relied on the node's check of the options. A node starts without these directories, since their mounts may be late.

**Fix.** The script refuses these paths before it changes anything. It does not check stored options, so a missing mount stops no upgrade.

**Test.** `ScriptTest.refusesDirectoriesThatTheServiceWouldNotFind`.

**Cost.** An import directory must exist before the installation. Its permissions are not checked, since the script may first have to create the user.
