# The launcher ran the classes of a replaced jar

**Found by** the independent tester of the operator's tools and of large clusters.

**Symptom.** After `install-node` had replaced the jar, the service refused an option that only the new jar has.

**Cause.** The JVM compares only some ahead-of-time caches with their jar. `bin/deltaspan` passed an outdated cache whenever it could not renew it: for `node`, or without write access.

**Fix.** The cache's name has the size, the modification time and the change time of the jar and of `java`.

**What failed.** A test with today's jar passed without the fix, because the JVM does validate that cache. The test builds a small jar instead.

**Test.** `ScriptTest.runsNoCachedClassesOfAReplacedJar`.

**Cost.** One `stat` per command, and a copied installation creates its cache again.
