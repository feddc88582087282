# Bearings were refused in Parquet and ignored in CSV

- **Found by** the independent tester of the input.
- **Symptom.** A numeric column `direction` of many values failed the load of a frame.
- **Cause.** Only text columns of Parquet were sampled for that rule.
- **Fix.** Numeric columns are sampled too.
- **Test.** `test_ignores_numeric_bearings_of_a_frame`.
- **Cost.** None.
