# One new weight rounded the unchanged ones

- **Found by:** a review of the limits that the manual stated.
- **Symptom:** Setting an unrelated edge to 3.3000000000000003 changed the distance 0.1 + 0.2 to 0.30000000000000004.
- **Cause:** If the new weights did not fit fixed point, all weights became doubles.
- **Fix:** That change is refused, naming an edge, if a weight that stays is not exactly a double.
- **Test:** `ChangeSchemaTest`, the cases "decimal that doubles would round" and "integer that doubles would round".
  The case "base without headroom" requires that such a base is not refused.
- **Cost:** Such a derivation needs `--weight-decimals` or a new load, and a change to doubles reads the cells once
  more. The chain test of `SnapshotDeriverTest` relied on the rounding, and now replaces every decimal in that step.
- **What failed:** Fixed point with 16 decimals keeps the values, but overflows at distances above 922.
