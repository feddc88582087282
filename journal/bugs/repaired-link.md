# A repaired link still counted as broken

**Found by** the second independent tester of the operator's tools.

**Symptom.** Three machines reached each other again after a link between two of them was repaired, but a tree still failed 69 attempts in 560 s on other machines.

**Cause.** An exclusion [remembers every broken link](partial-partition-stalls-jobs.md), and only its latest was checked again. That one kept the exclusion, and with it the others.

**Fix.** The leader also checks the earlier links, and forgets those that pass in both directions.

**What failed.** Forgetting only earlier links: the latest one then counted as broken until the exclusion's minimum duration had passed.

**Test.** `PartialPartitionTest.usesARepairedLinkOfAMachineThatStaysExcluded`. Without the fix it failed in one of two runs, since it depends on the order of the exclusions.

**Cost.** Two more probes per earlier link every 3 s.
