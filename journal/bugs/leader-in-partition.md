# A leader stayed among machines that could not run a stage

**Found by** the independent tester of the core.

**Symptom.** The leader and one other of five machines were cut off from the rest, except for one link. Trees and loads failed after 100 attempts, although
three machines reached each other. In another run, the two ends of that link passed the leadership back and forth every 3 s.

**Cause.** The leader kept its majority through that link, and took the two nodes that it did not reach for down. The only voter that reached them was excluded for its
own broken link, so it was neither a witness nor a successor. A leader also handed over again for every known broken link.

**Fix.** If only f + 1 machines are live, or too few of them reach each other, `LeaderHandover` passes the leadership to any voter that reaches a node that is down, and excludes its own machine.
For a link that is already known, it passes it to no voter that has a broken link itself.

**What failed.** Acting only on known broken links: among exactly f + 1 machines a write has no other holder to try, so its link was never reported.

**Test.** `PartialPartitionTest`; its first case fails without the fix. The exchange between two leaders was seen once, and has no test of its own.

**Cost.** With only f + 1 live machines, the voters probe the others once per probe timeout.
