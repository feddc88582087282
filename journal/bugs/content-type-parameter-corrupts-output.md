# A proxy's charset put events into an output file

- **Found by** a model tester of the response events, who did not write them.
- **Symptom.** Behind a proxy that appends `; charset=utf-8`, exports succeeded with event lines in the file.
- **Cause.** Both clients compared the whole `Content-Type`.
- **Fix.** They compare the media type.
- **Tests.** `ResponseEventsTest.readsEventsWhoseContentTypeHasAParameter` and `test_events.py::test_reads_events_whose_content_type_has_a_parameter`.
