# Python read the oneway attribute of an added graph

- **Found by:** an independent tester, on real processes.
- **Symptom:** An added `MultiDiGraph` with `oneway=False` got a reverse arc that it did not have.
- **Cause:** Only `load_snapshot` excluded the direction column for a graph.
- **Fix:** Both use `add_graph_options`.
- **Test:** `test_reads_an_added_graph_like_a_loaded_one`.
- **Cost:** None.
