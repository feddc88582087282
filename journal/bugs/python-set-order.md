# A set of text ids gave another request in every process

**Found by** the independent tester of the clients, as a lead.

**Symptom.** The order of a `set` of strings depends on the hash seed of the process, so a rerun with the same idempotency key sent another request.

**Cause.** `format_ids` kept the order of iteration.

**Fix.** It sorts sets.

**Test.** `test_sorts_sets_of_ids_and_keeps_other_orders`.

**Cost.** The order of a set of integer ids may differ from before.
