# `snap` neither yielded nor stopped, and ordered ties by UTF-16

- **Found by** model testers who did not write the code, from reading it.
- **Symptom.** Of the ids U+FF5E and U+1F600 at one point, it took the larger. By the code, a cell's search kept its thread after the client had gone, and 1,024-byte ids exceeded its 400 bytes per point.
- **Cause.** `String.compareTo`; one task per 4,096 points without a yield; a reservation by count.
- **Fix.** Ties compare UTF-8. The search yields and checks for cancellation at each point. Rounds are bounded by the bytes of the longest possible id, the ids that are kept are reserved at their size, and a request whose ids exceed an eighth of the node is refused.
- **Test.** `test_places.py::test_breaks_ties_of_text_ids_by_code_point`, and `ReadResourcesTest.letsAShortTaskPassAYieldingReadAndStopsItOnceCancelled`.
- **Cost.** With text ids, the clients send 10,000 points at a time instead of 100,000.
