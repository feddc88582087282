# `--skip-lines` for one file still dropped a row of another

- **Found by** a model tester who did not write the code.
- **Symptom.** After `split`, the header `0,1,2` of the first part cost every later part its first edge. So did a title beside a file that starts with `11 # bridge` or `X,7,4`, and a file that repeats its header lost the rows above the repetition.
- **Cause.** Parts of one table always agreed, and so did the headers `0` and `0,1` of two tables. A skipped line was judged only by the first kept row.
- **Fix.** Skipped rows agree only if they are the same line in parts of one table. The last skipped line is also given to the parser, with the layout that the file has if that line is kept. A repeated header does not replace the first one.
- **Test.** `SkippedLinesTest`, and `ChangeSchemaTest.refusesToSkipARemovedIdForTheHeaderOfAnotherTable`, which replaces a test that expected a first removed id `0` to be skipped.
- **Cost.** Two tables that both have the header of pandas, and parts with different titles that look like rows, are now refused. With the option, the head of a file without a header is analyzed once more.
