# A hung import directory stopped all loads

**Found by** a model tester of the fix for hung export locations, who did not write it.

**Symptom.** While a mount hung under one server-side load, uploads, generated graphs and loads from another directory stayed queued. A submission that named the mount blocked an HTTP thread.

**Cause.** A load read its files on its workers, without a timeout, in the one slot that a priority has for builds.

**Fix.** Every listing, status call and read of a local import directory runs on `FileThreads`, through `ShortFileCalls`, and fails with `UNAVAILABLE` after 15 s. The stage then gives up its slot and its memory. While that
call is outstanding, further ones for its path fail at once, so the retries hold up nobody. A read fills its own buffer, since it may end after its caller has left.

**Not chosen.** A slot class for importing loads would still stop those of a healthy directory. A slot per directory would leave half of the memory with each hung load.

**Test.** `HungImportTest`.

**Cost.** Each imported MiB is copied once more, and passes between two threads; the time was not measured. A pause of more than 15 s repeats the stage, and one of more than about 3.5 minutes (100 attempts) fails the
load, which used to wait for 30. Imports from S3 keep the SDK's timeouts, so a silent server still holds the slot for minutes per attempt.
