# An interrupted load kept its uploads for six hours

**Found by** a review of the code, and reproduced by a developer.

**Symptom.** Ctrl-C or SIGTERM during an upload left about 400 MiB of chunks on three nodes, each time, without a job. No command freed them.

**Cause.** The clients [released chunks](refused-load-keeps-uploads.md) only after an error of the cluster or the input.

**Fix.** Until its job is accepted, a Java load has a shutdown hook that releases the chunks. Python releases them after any other exception, such as `KeyboardInterrupt`. An accepted job keeps its chunks.

**Tests.** `InterruptedLoadTest` and `test_released_uploads.py`.

**Cost and limits.** The exit takes up to 15 s longer if the cluster does not answer. The chunks of a process that cannot run its handlers, as after SIGKILL or Python's default SIGTERM, wait for the expiry.
The nodes cannot tell them from those of an HTTP client, which has six hours to submit.
That is the [documented](../../docs/input.md) lifetime of a chunk that no job names, so it is not an open bug.
