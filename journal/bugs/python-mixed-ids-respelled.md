# Python rewrote the id 1.5 as `15e-1`

- **Found by** the second independent tester of the input.
- **Symptom.** A column of `Decimal` and `int` ids gave one vertex two spellings.
- **Cause.** The [notation without a decimal mark](decimal-comma-changes.md) was meant for weights, but the client does not know a column's role.
- **Fix.** The notation is deleted. The client prints the numbers as they are, and marks the column with the Parquet metadata key `deltaspan.numbers.NAME`, so that the nodes take a weight's point for a decimal mark.
- **Test.** `test_mixed_scalars_keep_their_spelling_as_ids`, `test_mixed_scalars_ignore_the_decimal_separator`.
- **Cost.** A node of an earlier release ignores the key, and applies the decimal separator as it did.
