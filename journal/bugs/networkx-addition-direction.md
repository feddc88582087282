# Python ignored the direction of an added graph

- **Found by:** an independent tester, on real processes.
- **Symptom:** A `Graph` added to a directed base gave one arbitrary arc per edge, and a `DiGraph` on an undirected base
  gave two-way edges.
- **Cause:** Only `load_snapshot` looked at the graph's type.
- **Fix:** `derive_snapshot` compares it with the base's direction, and refuses a mismatch.
- **Test:** `test_reads_an_added_graph_like_a_loaded_one`.
- **Cost:** One more request if a graph is added.
