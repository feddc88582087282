# Commented headers were skipped as prose

- **Found by** the independent tester of the input.
- **Symptom.** The rows below `# Target ID,Source ID,Toll` were reversed, and `# Columns: source,target,oneway` made the flag the weight. `# lanes,source,target` was skipped under `weight=-`. Updates below `# km link`, `# Columns: osmid,km` and `# link,length_m` changed other edges or had another unit.
- **Cause.** Comments were split into words and not into fields, and a label hid the first name.
- **Fix.** `NameList` gives every reading of a line with one name per column, with and without a label. Between separators, one name that contradicts its column refuses the file; in a change that includes the base's ignored columns and its unit. Between spaces, a word that both endpoints share is dropped before their order is compared.
- **What failed.** Taking the names after a label as the header: the next tester showed that `# sorted by: weight, source, target` then reordered the columns. They now only refuse. Single letters and `id` had refused `# i,j,v` and `# id,neighbor,distance`.
- **Test.** `AmbiguousInputTest.refusesUntilColumnsDecide`, `loadsOrdinaryFiles` and `skipsNoCommentedHeaderIfTheWeightIsDisabled`; `ChangeSchemaTest.refusesAChangeBelowACommentThatNamesAnotherWeight`.
- **Cost.** Prose with one short phrase per column, such as `# Travel time, Bremen, trucks`, needs `--columns`. A comment none of whose names is known, such as `# nach,von,maut`, cannot be told from prose.
