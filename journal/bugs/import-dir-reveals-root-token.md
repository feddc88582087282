# An analyst could read the root token through an import directory

**Found by** a model tester who did not write the code.

**Symptom.** With `--import-dir ~`, a dry run of `client.json` printed the root token in its error.

**Cause.** A path only had to be under an import directory.

**Fix.** `NodeFiles` excludes the credentials, the `client.json` beside them, and every directory with a `node.lock`, which covers the other nodes of a host and bind mounts.
A node refuses to start if its export directory contains its data directory or credentials, since an export could create files such as `raft/bootstrap`, or if a location is inside `blobs/` or `raft/`.

`install-node` created `node.env`, where the manual puts the keys of object storage, with the default mode. It is now private from its creation, and each upgrade restricts it.

**Not chosen.** Refusing to start with such an import directory: `--import-dir ~` is a reasonable setting for a local cluster.

**Tests.** `PrivateFilesTest`; `ScriptTest` for the mode.
