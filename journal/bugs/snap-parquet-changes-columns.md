# snap guessed the Parquet type of each column from its text

- **Found by** a model tester who did not write the code.
- **Symptom.** The strings `1.10` and `1.1` became one double, timestamps and lists were left out, and duplicate names gave an unreadable file.
- **Cause.** Every column was read as text.
- **Fix.** `ParquetAppender` keeps the input's pages, and adds two columns to its row groups and to its Arrow schema. Text becomes a number only if it prints back identically. Mapping types to those of our writer was rejected, since it has five.
- **Test.** `PointTableTest`, and `test_snap_keeps_the_types_of_parquet_columns`, which reads the file with four libraries.
- **Cost.** The pages of replaced columns stay in the file.
