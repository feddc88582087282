# Rows of a depot or target list were dropped

**Found by** the independent tester of the clients.

**Symptom.** With integer ids, the row `#12,17` under `store,node` was skipped. With text ids, so was a first id such as `Origin` or `DEST`. The job ran from fewer sources, without a note.

**Cause.** A line that starts like a comment was ambiguous only if the snapshot had text ids, although the first column need not hold the id. A list of one column took any
known column name for its header, and any at all once `--id-column` was given.

**Fix.** `TextTable.readIds` refuses such a line if it fits the columns, or has a number in the id column and no space after its mark. Reading it, as edge lists do, would have silently added the depots that
users had commented out. `ListDetector` skips only the documented headers, names that end in `id`, and the name of `--id-column`.

**Test.** `AmbiguousListLineTest`.

**Cost.** Some lists that loaded are refused, among them text ids under the header `Depots`.
