# An added machine never got its share after a change of leader

- **Found by** the independent tester of the operator's routine.
- **Symptom.** It kept 4 to 13% of its share.
- **Cause.** Only a node without any part became a recipient, and unfinished recipients were in the leader's memory.
- **Fix.** When a leader first sees a node, one with at most 75% of its share is a recipient too.
- **Test.** `MovePlannerTest.completesTheShareOfANewNodeUnderTheNextLeader`.
- **Cost.** A new leader may move parts of an uneven snapshot once.
- **Open.** A node that had more than 75% stays there. `MovePlannerTest.completesTheLastQuarterOfAShareUnderTheNextLeader` is expected to fail.
