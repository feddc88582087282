# The upgrade guard took paused or cut-off nodes for stopped ones

**Found by** the developer of the guard, who listed it as not covered.

**Symptom.** Reproduced with release 0.1.0: with four nodes paused, `node --check-upgrade` on the fifth exited with 0.

**Cause.** Every failure of the probe counted as a stopped node, and only eight seeds were probed.

**Fix.** `UpgradeGuard` needs evidence of the stop. It probes all seeds, and refuses if a process accepts the connection and is silent three times, or if most voters are unreachable. A machine that is
off cannot be told from one that is cut off, so an operator overrides the latter by listing only reachable seeds. A directory that names no voters has nothing to convert, and is checked as before.

**Test.** `UpgradeGuardTest`.

**No fix is possible** for 0.1.0 on a converted directory whose `node.json` is damaged, since that check is in the released program. Tried with its jar: it starts, cannot read `raft/` or join, and changes
only `node.json`, which was lost already. The current release then reached full redundancy from that directory. `ReleasedProgramTest.releaseRefusesAConvertedDirectoryWithADamagedIdentity` runs the release's classes, and is expected to fail.
0.1.0 reads nothing but `node.lock` before it replaces the file. Making that a directory would stop it, but also every later release, and end the mutual exclusion with them.

**Open.** A firewall that rejects connections looks like a stopped node, and a node knows no addresses but the voters' and its seeds.
`UpgradeGuardTest.refusesWhileAnOldNodeRunsBehindARejectingFirewall` is expected to fail.

**Cost.** A refusal beside a paused node takes 15 s.
