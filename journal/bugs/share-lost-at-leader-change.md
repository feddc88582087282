# An added machine never got its share after a change of leader

- **Found by** the independent tester of the operator's routine.
- **Symptom.** It kept 4 to 13% of its share.
- **Cause.** Only a node without any part became a recipient, and unfinished recipients were in the leader's memory.
- **Fix.** When a leader first sees a node, one with at most 75% of its share is a recipient too.
- **Test.** `MovePlannerTest.completesTheShareOfANewNodeUnderTheNextLeader`.
- **Cost.** A new leader may move parts of an uneven snapshot once.
- **Left.** A node that had more than 75% stayed there, until [a later fix](share-under-new-leader.md).
- **Tried and undone.** Raising the 75% to 100% passes that test, but a new leader then rebalances every snapshot, also where no machine was added. On 8 real nodes with 453 copies, the first
  loss of the leader caused 52 new copies instead of 24, and a full restart 27 instead of 26 (one run each). Later changes of leader caused none. The bug costs only balance, and these moves would
  come right after a fault. Telling an added machine from an uneven load needs a new record in the catalog, which was not attempted.
