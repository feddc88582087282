# A comment above a change became its header

- **Found by** the independent tester of the clients.
- **Symptom.** An update below `# Bridge repairs` was refused, because the load had ignored a column `bridge`. A regression of 8ef6fe33.
- **Cause.** Any comment with one word per field was a header if its first word named an ignored column.
- **Fix.** Words between spaces count only if the rows have that separator too, if one names the weight, or if the first names the column and is not merely capitalized as in a sentence. Without the last condition, the rows below `# osmid new` would change other edges. A label such as `name:` starts no header.
- **Test.** `ChangeSchemaTest.skipsACommentAboveAnUpdate`.
- **Cost.** `# Osmid new` above rows with commas is skipped as prose if the column was `osmid`.
- **Columns of text.** `# Bridge` above removed edges, `# bridge repairs`, and `# Bridge repairs` above rows with spaces have the form of `# osmid` and `# osmid new`, and stayed refused.
  A load now records the ignored columns in which every value is empty or starts with an ASCII letter, since no list of integers comes from those. A sample would not do: a key after many rows of `none` would be read as edge ids.
  That costs one comparison per ignored field. The tests are `ChangeSchemaTest.skipsACommentThatOnlyResemblesTheNameOfAnIgnoredColumn` and `takesAnIgnoredColumnWithOneLateNumberForAKey`.
- **Open.** An earlier release's snapshot lacks that record, the ignored columns of Parquet are not read, and other text may start like a number. Accepting the comment there could change other edges:
  an earlier release stored the same note and no value for a column `name` of streets and for one of numeric keys, and `# Name` above `1` means the edge id 1 for the first and the key 1 for the second. For Parquet, reading the ignored columns was not tried.
  `UnrecordedSchemaTest.skipsACommentThatResemblesAnIgnoredColumnOfUnknownContent` is expected to fail.
