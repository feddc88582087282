# Partition keys were judged by a copy of the rules for columns

- **Found by** the independent tester of the input.
- **Symptom.** A null partition or a third value hid a direction. A key that held the source, the weight or the edge id left its role to another column. Directories `yes/` and `no/` lost the directions. An update that was partitioned by any flag was refused.
- **Cause.** `PartitionColumns` imitated the rules for columns, and only those for directions and reverse weights.
- **Fix.** It appends the key to the file's columns and calls the load's own `ColumnResolver`. A key that gets a role or a refusal is refused. It only decides which directories are no column: a constant parameter, a bucket number, `source=osm`.
- **Test.** `AmbiguousInputTest.refusesPartitionsThatDecideTheArcs`, `refusesFilesWithoutAHeaderThatArePartitionedBySource`; `ChangeSchemaTest.appliesAnUpdateThatIsPartitionedByAFlag`.
- **Cost.** Directories `true/` and `false/` of a harmless flag need `--all-partitions` or `--columns direction=-` in a directed load.
- **Open.** The nodes see only the paths as given, so not a key above the working directory, nor the keyless directories of a `pyarrow.dataset`. No fix was tried.
  `test_checks_the_partition_key_of_the_working_directory` and `test_checks_the_keyless_directories_of_a_dataset` are expected to fail.
