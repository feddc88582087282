# Python's inbound routes started at the depot

- **Found by** a model tester who did not write the code.
- **Symptom.** For the edges A→B→C→D and an inbound run from D, `get_path("D", "A").vertices` was `D, B, C, D`.
- **Cause.** The list began with the job's source, although the edges are in the direction of travel.
- **Fix.** It begins with the source of the first edge.
- **Test.** `test_places.py::test_runs_inbound`. `test_command_line_parity.py` compares every kind of read with the command line, in both directions.
