# Demands changed on their way through `snap`

- **Found by** a model tester who did not write the code.
- **Symptom.** Tons of `1.251` between semicolons were summed as a decimal, a duration of 90 s became `90000000000` in CSV, and the depot `@home` kept its apostrophe. INT96 timestamps were left out, and a second `snap` escaped copied values again.
- **Cause.** The output lost the semicolons, the only evidence of a thousands point. The text form of a Parquet value ignored its unit. Every column was escaped, but only the vertex was unescaped.
- **Fix.** `snap` refuses such a column until `--decimal-separator` decides; a note would have left the wrong sum possible. Durations are written as seconds. All ids of a snapped table are unescaped, as are all its fields in another `snap`.
- **Test.** `PointTableTest.refusesAPointThatMaySeparateThousandsUntilTheOptionDecides` and `escapesACopiedIdOnceAndReadsItBack`; `test_snap_writes_durations_as_seconds_and_int96_as_timestamps`.
- **Cost.** `snap` has a new option, which such a file needs even if the column is never used as a demand.
