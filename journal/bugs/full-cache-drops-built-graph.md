# A full cache dropped the graph that a batch had just built

**Found by** the developer of [row groups](../row-groups.md), in profiles of 100 machines, where every batch of a plain search built its graph again.

**Cause.** A full cache admits a new value only if it was read more often than the one that it replaces. One worker without its graph makes all of them build theirs.
The profiles do not show whether this or a changed assignment caused each build.

**Fix.** A derived value of over 1/256 of the capacity replaces the least recently used entries, as a built part does.

**Test.** `PartCacheTest.keepsALargeDerivedValueInAFullCacheOfPartsThatWereRead`.

**Cost.** Such a value can displace parts that are read more often.
