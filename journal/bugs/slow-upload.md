# A large upload over a slow link always failed

- **Found by** the independent tester of the clients.
- **Symptom.** A load of 660 MB at 2 Mbit/s ended after 20 minutes with "no node of the cluster is reachable".
- **Cause.** Sixteen chunks of 16 MiB shared the link, so all exceeded the 10 minutes that a body may take.
- **Fix.** Both clients start with 32 MiB of chunks, and add as many connections as the measured rate serves in a minute.
- **Test.** `ChunkUploaderTest` and `test_adds_upload_connections_only_on_a_fast_link`.
- **Cost.** The first chunk of a large file is sent beside only one other. A link needs 0.45 Mbit/s instead of 3.6, by arithmetic.

An independent tester found that many small files then used only two connections. The window now counts the sizes of the files:
`ChunkUploaderTest.sendsSmallFilesOverAllConnectionsAtOnce`.
