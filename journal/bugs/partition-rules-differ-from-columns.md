# Partition keys were judged by a copy of the rules for columns

- **Found by** the independent tester of the input.
- **Symptom.** A null partition or a third value hid a direction. A key that held the source, the weight or the edge id left its role to another column. Directories `yes/` and `no/` lost the directions. An update that was partitioned by any flag was refused.
- **Cause.** `PartitionColumns` imitated the rules for columns, and only those for directions and reverse weights.
- **Fix.** It appends the key to the file's columns and calls the load's own `ColumnResolver`. A key that gets a role or a refusal is refused. It only decides which directories are no column: a constant parameter, a bucket number, `source=osm`.
- **Test.** `AmbiguousInputTest.refusesPartitionsThatDecideTheArcs`, `refusesFilesWithoutAHeaderThatArePartitionedBySource`; `ChangeSchemaTest.appliesAnUpdateThatIsPartitionedByAFlag`.
- **Cost.** Directories `true/` and `false/` of a harmless flag need `--all-partitions` or `--columns direction=-` in a directed load.

## Directories that the nodes did not see

- **Symptom.** `.` inside `oneway=no/`, a link to that directory, and a `pyarrow.dataset` with `yes/` and `no/` loaded as one-way.
- **Cause.** The nodes check file names, which were the paths as given. A dataset's name had only its `key=value` directories.
- **Fix.** A file is named by its real directory if that has all keys of the given path and more; both clients, imports and lists do so. A dataset's name lists its differing directories as `{no,yes}/`,
  except those that its partitioning has made a column. Datasets that are passed separately are not compared, like any separate tables.
- **Test.** `test_checks_the_partition_key_of_the_working_directory`, `test_checks_partition_keys_behind_a_link`, `test_checks_the_keyless_directories_of_a_dataset` and `test_loads_ordinary_keyless_directories`.
- **Cost.** A relative path is now refused wherever its absolute path was, and messages name the real path of a file below such a key.
