# A float32 column of edge ids removed another edge

- **Found by** the independent tester of the clients.
- **Symptom.** `remove_edges=closures.edge_id` removed edge 20000000 instead of 20000001 after the frame had been downcast to float32. The frame itself was refused.
- **Cause.** The Python client writes a column of ids as text, so the node applied the limit of doubles.
- **Fix.** The client refuses float32 ids from 2^24 on, and float16 ids from 2^11 on.
- **Test.** `test_refuses_removals_that_float32_has_rounded`.
- **Cost.** None.
