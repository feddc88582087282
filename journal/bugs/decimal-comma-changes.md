# Changes to a base with decimal commas were off by 1000

- **Found by** the independent tester of the input.
- **Symptom.** Python's `Decimal('1.125')` beside an `int` was stored as 1125. A file's `1.125` meant 1125 alone, and 1.125 beside another file.
- **Cause.** Mixed numbers are sent as strings, to which the inherited separator applies. One file's `0.5` counted as proof of a decimal point in all.
- **Fix.** Python writes `1125e-3`, which has no mark. Only the same file counts as proof.
- **Test.** `test_mixed_scalars_ignore_the_decimal_separator`, `ChangeSchemaTest.takesNoProofOfADecimalPointFromAnotherFile`.
- **Cost.** A part whose fractions all have three digits needs `--decimal-separator` on such a base.
