# Python's Parquet export joined two snapshots

- **Found by:** the independent tester of the clients.
- **How it showed:** A snapshot was replaced during its export, and the connection was cut. The call returned a file with the start of one
  export and the end of the other.
- **Cause:** The client repeated a request that had only the name, and skipped the bytes that it had. The node overwrote a `snapshot_id` in
  the request.
- **Fix:** `Rows` sends the id with every request, and the node checks it with the leader for the plan and for every piece.
- **Test:** `test_resumed_export_refuses_later_snapshot`.
- **Cost and limits:** One read from the leader per piece; not measured.
