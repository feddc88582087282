# A lost part of an earlier result failed every what-if

- **Found by** a model tester who did not write the code.
- **Symptom.** After all copies of one part of a base's result were lost, each what-if with the same depots failed with `DATA_LOST`, although its snapshot and index were intact.
- **Cause.** Every attempt took that result as its [reference](../result-differences.md).
- **Fix.** After an attempt has failed with `DATA_LOST`, the stage gets no base job, and stores its whole result. Checking the copies beforehand would miss damage that only a read finds.
- **Test.** `WhatIfResultTest.completesWithoutAReferenceThatHasLostAPart`.
- **Cost.** Each such what-if has one failed attempt, until the damaged job is deleted or run again.
