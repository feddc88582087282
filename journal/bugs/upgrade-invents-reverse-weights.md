# A snapshot that 0.3.0 derived from an export gained reverse weights at the upgrade

- **Found by** a model tester who did not write the code.
- **Symptom.** An empty weight closed its edge, and a new weight changed one direction of a two-way edge.
- **Cause.** `LoadDetail.recoverSchema` took any recorded name of a reverse weight for one that an update had set, but 0.3.0 also recorded an export's empty column.
- **Fix.** An export's name, `reverse_weight`, proves nothing, so such a snapshot behaves as in 0.3.0. An update may have used that name too, so `WeightEditor` refuses to replace two different weights with one.
- **Tests.** `LoadDetailTest.ignoresTheEmptyColumnOfAnExportInTheNamesOfADerivedSnapshot`, `SnapshotDeriverTest.refusesToOverwriteAReverseWeightThatTheSchemaLacks`.
- **Cost.** That refusal, until one update names the reverse weights again. Deciding from the weights would read every cell in each such derivation.
