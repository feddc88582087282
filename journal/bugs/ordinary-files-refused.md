# Ordinary files were refused as ambiguous

- **Found by** the second independent tester of the input.
- **Symptom.** An empty addition lacked a direction column. A -1 in `elevation`, and `Shape_Leng` beside `length`, were taken for reverse weights. The title `Road network 2026` was taken for a row.
- **Cause.** The checks did not ask whether a file has rows, whether a column's values resemble the weight or copy it, and whether words fit a column of integer ids.
- **Fix.** Directions are checked after parsing, in files with rows. A -1 counts only among values that are mostly within a factor of 2 of the weight, and a copy does not count. A line of words above integer ids is a title.
- **Test.** `AmbiguousInputTest.loadsOrdinaryFiles`; `ChangeSchemaTest`, the cases of an empty addition.
- **Cost.** A reverse weight with an unrelated name is ignored if it equals the weight in all of the first 100 rows, which has the expected failure `refusesAReverseWeightWithAnUnrelatedNameThatEqualsTheWeight`, or if it is far from the weight. Refusing such a copy was tried again, and refused `Shape_Leng` beside `length` again; only the name tells them apart. An unsorted removal list that starts with 0 stays refused, since pandas writes the same file.
