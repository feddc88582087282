# One slow machine in a refresh

**Problem.** At [full size](where-the-time-goes.md) a derivation took 37 s for 7 s of processor time, and a first depot run ended with 3 to 4 s in which one machine sent and 39 waited.
That machine had lost up to half of its processor time to its host. One in 40 was like that at any time, so a cluster of 100 always has one.

**Question for separate machines.** What does each of the three changes below gain by itself, with and without a slow machine? On loopback a remote page costs no round trip, and sending costs a slow node nothing.
Ten machines with `transport-29` have the full size's share per machine.
