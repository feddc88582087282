# Isolated vertices were lost in a load and in an export

- **Found by:** a review of the limits that the manual stated.
- **Symptom:** A row with neither arc added no vertex, so `sssp` failed with `unknown source`, although the same change
  by a derivation kept it. An export dropped isolated vertices.
- **Cause:** A skipped row was dropped with its endpoints, and the export wrote only edges.
- **Fix:** Loads and additions keep the endpoints of every skipped row. The export writes a row without an arc for each
  isolated vertex, which its plan finds in one pass over the cells.
- **Test:** `ChangeSchemaTest.keepsTheEndpointsOfRowsWithoutAnArc`, `test_chain_equals_a_load` and
  `test_exports_a_hub_without_edges`.
- **Cost:** The plan of an export decodes every cell; not timed. Such a file has extra rows and always a
  `reverse_weight` column. `select_edges` omits both.
- **What failed:** A self-loop with a weight would add an edge. A comment line breaks other CSV readers and has no
  Parquet form.
