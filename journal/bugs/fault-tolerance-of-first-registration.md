# A joining node could set the cluster's fault tolerance

- **Found by** the independent tester of the operator's tools, as a lead.
- **Symptom.** A cluster whose first node had `--fault-tolerance 1` formed with 2, the default of the others. A stray 0 on a joining node could have left every part with one copy.
- **Cause.** The first registration sets it, and that need not be the registration of the node that ran `cluster init`.
- **Fix.** The leader, which is then that node, writes its own option into the entry.
- **Test.** `FaultToleranceTest.takesTheFaultToleranceOfTheFirstNodeWhicheverRegistersFirst`.
- **Cost.** None.
