# An added row that is not stored deleted the closed edge with its id

- **Found by** a model tester who did not write the code.
- **Symptom.** After `--add-edges` with an export whose isolated vertex had the id of a closed edge, no update could open that edge.
- **Cause.** Every added id replaced a closed row, before the reader knew which rows are stored.
- **Fix.** The ids are routed after the selection. A skipped row with the id of a closed edge is refused, as it is for an open one.
- **Test.** The cases of an isolated vertex and of a skipped addition with the id of a closed edge, in `change-cases.txt`.
- **Cost.** That refusal, and a set of the added ids while they are routed.
