# The steps back to the retained logs were incomplete

- **Found by** a developer who ran them on nine processes.
- **Symptom.** Without the four machines that a rebuild had added, five restored logs elected no leader. And "move `raft/member-*` away on each" took the only log from a former voter that had not run since the rebuild.
- **Cause.** The manual. The refusal is intended: the nodes remember the rebuild, and [cannot tell](worker-follows-obsolete-voters.md) voters that are gone from those that are cut off.
- **Fix.** The steps name the nodes whose logs move, and the second rebuild, which brought the snapshot back.
- **Test.** Only those runs; `LogRebuilderTest.votersWithLostCommitsJoinTheRebuiltClusterAndCanGoBack` covers the case with all machines.
- **Checked, and no bug.** One returning voter of the discarded rebuild makes the leader refuse with `DATA_LOST`, also after it has stopped, since an obsolete leader must not resume when its witness is cut off. Each of the manual's remedies ended the refusal: a restart of the leader, moving `raft/` and `node.json` away, and starting most voters of the rebuild.
