# Partitions by direction loaded without it

- **Found by** the independent tester of the clients.
- **Symptom.** A table partitioned by `travel_direction` or `reverse_cost`, or with the only partition `oneway=no`, loaded with one forward arc per row.
- **Cause.** The clients' rule for partitions knew fewer names than the rule for columns, and accepted any single value.
- **Fix.** The nodes judge each key in the files' paths as they would a column, also by a base's names. A direction that agrees with the load is accepted. The clients' rule, which also covers datasets, knows more names.
- **Test.** `AmbiguousInputTest.refusesPartitionsThatDecideTheArcs`.
- **Cost.** None.
