# A drain was accepted although the other disks were full

**Found by** a review of the code, and reproduced by a developer.

**Symptom.** The node stayed `draining` until space was freed. It took no work or copies meanwhile, and a drain cannot be undone.

**Cause.** The leader counted only the remaining machines.

**Fix.** It refuses to drain a node that is up if its copies, with those of earlier drains, exceed the free space of the machines that lack them. A dead node can still be drained.

**Test.** `DrainSpaceTest`.

**Cost and limits.** The sizes are estimates, and the space is not reserved against later jobs.
