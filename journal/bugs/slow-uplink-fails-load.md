# A load over a slow link failed as unreachable

- **Found by** a model tester who did not write the code.
- **Symptom.** With TLS at 0.6 Mbit/s, both clients gave up after two to three minutes.
- **Cause.** Nine chunks and their probes started at once, and overflowed the link's queue. A probe that lost packets missed its 2 s, which discarded its chunk, and the second such failure ended the load.
- **Fix.** The first window is 1 MiB or one chunk, and each further connection needs 128 KiB/s of the measured rate. A probe's timeout grows to half of the time for which the attempt has been answered, up to 10 s. A long attempt does not count as an [outage](second-failover-gives-up.md).
- **Test.** `ChunkUploaderTest.addsConnectionsOnlyAfterAChunkHasMeasuredTheLink`, `test_adds_upload_connections_only_on_a_fast_link` and `test_gives_probes_of_a_long_attempt_more_time`.
- **Cost.** The first chunk is sent alone, so only files of up to 64 KiB start on all connections; `sendsSmallFilesOverAllConnectionsAtOnce` had files of 1 MiB. A node that is paused during a long request is left after up to 10 s instead of 2 s.
