# A partial partition failed every collective job

**Found by** the independent tester of the core.

**Symptom.** Two of five machines lost their links to two others. A tree failed after 100 attempts, although three machines reached each other.

**Cause.** Four machines had a fault, and only two could be left out. The newest exclusions won, whichever links were broken, and that order never changed.

**Fix.** An exclusion remembers every peer to which a link was found broken. The machines that must stay are the first set without such a link, with
hung and failing disks last. A choice that fails adds a link, so the search ends.

**Tests.** `ExclusionsTest.retainsMachinesThatReachEachOtherInAnyOrderOfFaults` and `retainsAHungDiskLast`.

**Cost.** None. Each link that is still unknown costs three attempts, and a new leader knows only each machine's latest link.
