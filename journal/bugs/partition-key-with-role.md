# Partitions by direction loaded without it

- **Found by** the independent tester of the clients.
- **Symptom.** A table partitioned by `travel_direction` or `reverse_cost`, or with the only partition `oneway=no`, loaded with one forward arc per row.
- **Cause.** The clients' rule for partitions knew fewer names than the rule for columns, and accepted any single value.
- **Fix.** The nodes judge each key in the files' paths as they would a column, also by a base's names. A direction that agrees with the load is accepted. The clients' rule is gone, and the name of a dataset's upload has its partitions.
- **What failed.** Giving the clients' rule more names: the next tester showed that it refused Polars' directories, whose files keep the column. Without that rule, updates that were partitioned by direction loaded until the nodes checked them too.
- **Test.** `AmbiguousInputTest.refusesPartitionsThatDecideTheArcs`; `test_checks_partition_keys_against_the_columns`.
- **Cost.** The refusal follows the upload.
