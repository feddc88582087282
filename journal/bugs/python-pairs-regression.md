# Python refused pairs that it had accepted

- **Found by** a model tester of the clients' fixes, who did not write them.
- **Symptom.** A frame with a column `dtype`, and NumPy records, were refused as pairs. An idempotency key outside Latin-1 raised a bare `UnicodeEncodeError`, and a sink whose `write` returns `True` got bytes twice.
- **Cause.** pandas exposes columns as attributes, and its rows and NumPy's are no sequences. The key went into a header unchecked, and `True` counted as one byte.
- **Fix.** The type decides what is a column, such rows become tuples, the key is checked, and a boolean is no count.
- **Tests.** `test_pairs_may_be_tuples_or_any_table`, `test_refuses_an_idempotency_key_that_no_header_can_hold` and `test_takes_no_boolean_for_a_count_of_written_bytes`.
