# The cleanup of exports delayed the repair of credentials

- **Found by:** a developer, who checked a tester's lead.
- **How it showed:** A node without a leader and with a staging directory did not rewrite its damaged `credentials.json` within 15 s.
- **Cause:** Both tasks shared one thread, and the cleanup waits 20 s for the cluster time, or indefinitely for a hung export directory.
- **Fix:** The cleanup has a thread while it runs. A permanent one exceeded the limit of idle threads in `NodeScalingCommandTest`.
- **Test:** `NodeServerTest.restoresCredentialsWhileTheCleanupOfExportsIsBlocked`.
- **Cost:** None.
