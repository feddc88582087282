# A backup directory that hung stopped the whole cluster

- **Found by** a model tester who did not write the code.
- **Symptom.** While the leader listed a hung mount, no commit or read completed, and no election took place.
- **Cause.** The listings ran on virtual threads, whose file I/O holds their carriers, and commits needed a carrier. Opening a location also read the file system on a virtual thread. An export's commit held a lock of the whole store, and the manifests' cache held one during a read.
- **Fix.** `PooledFileStore` makes every call of exports and backups on platform threads, with a bounded share per location and a timeout. `ParallelCalls` replaces `Gatherers.mapConcurrent`. Both locks are gone.
- **Test.** `PooledFileStoreTest`.
- **Cost.** Each call changes threads. A request waits for a location for one minute, and a job for 30.
