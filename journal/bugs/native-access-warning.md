# The command line printed JVM warnings for a compressed Parquet list

**Found by** the independent tester of the clients, with a snappy list of depots.

**Cause.** The launcher allowed native access to the nodes only. The Parquet library also logged a warning for each column of a fastparquet file.

**Fix.** The launcher passes `--enable-native-access` to clients too, and the library's logger reports only errors.

**Test.** `test_reads_compressed_depot_list_without_warnings`. **Cost.** None.
