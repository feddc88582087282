# Python snapped other columns than the command line

- **Found by** a model tester who did not write the code.
- **Symptom.** With the columns `X,Y,x,y` and `columns={"longitude": "x", "latitude": "y"}`, `snap_points` used `X,Y`. It also read Booleans as degrees, and overwrote a user's column `vertex`.
- **Cause.** Python had its own column selection, which took the first of several matches.
- **Fix.** That code is deleted. Python sends the header to `POST /v1/snap-columns`, which runs the command line's selection.
- **Rejected.** Copying the rules into Python leaves two implementations, which had already drifted apart once.
- **Test.** `test_command_line_parity.py::test_snap`.
- **Cost.** One more small request per call. A table with two candidates for a coordinate now needs `columns`.
