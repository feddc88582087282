# The released Python client got a false edge from a new node

- **Found by:** the independent tester of the clients.
- **How it showed:** `select_edges` of fe5e171 returned a self-loop without a weight for each isolated vertex, with no note.
- **Cause:** The rows of isolated vertices became the default of every snapshot export, and that client does not send `edges_only`.
- **Fix:** An `export-plan` of Parquet without the field has only the edges, and a note if it omits vertices. `export` and CSV plans keep the rows, and the current clients send the field. The released Java client drops a plan's new fields, so a piece that then has no rows is served empty instead of refused.
- **Test:** `IsolatedVertexExportTest`.
- **Cost and limits:** Such a plan is made twice. The released command line exports no isolated vertices, as in its release. The released Python client's `select_edges(...).export_file` sends the requests of its `export_snapshot`, so that file has the rows.
