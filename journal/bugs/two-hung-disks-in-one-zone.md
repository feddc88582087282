# Two hung disks in one zone were never excluded

**Found by** the second independent tester of the core.

**Symptom.** In a zone of two or three machines, two frozen disks stayed `up` without a fault. With the leader's among them, nothing was committed for about 50 s.

**Cause.** A check takes its references from the suspect's zone, and is inconclusive if one is slow too. Each hung disk was always a reference of the other.

**Fix.** After an inconclusive check of a disk or a link, the repetition prefers other references.

**Test.** `HalfBrokenMachineTest.excludesBothHungDisksOfAZone`.

**Cost.** A small zone that is slow as a whole can now be excluded.

**Slow links.** On six processes in three zones, both machines of one zone were limited to 500 kB/s. Both were excluded during the next load, which took 17 s.
