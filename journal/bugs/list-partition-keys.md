# Lists ran from another column than their partition key, or were refused below any key

- **Found by** the independent tester of the input.
- **Symptom.** A list that was partitioned by `depot` ran from its column `backup` or `customer`. The file `runs/depots=500/depots.txt` was refused.
- **Cause.** The check had its own ranking of names, and took every directory of the path for a partition.
- **Fix.** A key is ranked with the columns by the list's rules. In the path that the user named, only the key of `--id-column` counts, or `vertex` or `node` above a header without an id's name.
- **Test.** `AmbiguousListLineTest.refusesAListThatIsPartitionedByDepot`, `readsAListBelowADirectoryOfAParameter`.
- **Cost.** With text ids, a list that is partitioned by `depot=Leeds` needs `--id-column`.

An independent tester found that the first version read a column `trucks` below `depots=11`, or below a named `depot_id=11`. A numeric key with the name of ids counts
again above any header without such a name: `refusesAValueColumnBelowAKeyOfIds`.

## Keys of unknown names

- **Symptom.** A list that was partitioned by `warehouse_id` ran from its column `trucks`.
- **Fix.** If no column is named as ids, a key below the named directory is refused if its value could be an id, unless it is a bucket number, a date or a version. `osmid` and `nearest_node` count as such names,
  also as the word above a single column, so these lists load below `region_id=3`.
- **Test.** `AmbiguousInputTest.refusesAListThatIsPartitionedByIdsOfAnUnknownName`, `readsAnOrdinaryPartitionedList`.
- **Cost.** A list without a header, or with a name such as `store`, needs `--id-column` below `region=3`, and with text ids also below `region=eu`.
