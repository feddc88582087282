# Prune measured age by the client's clock

- **Found by:** a review of the manual's caveats.
- **How it showed:** With the client's clock a year ahead, `prune("30d")` deleted a snapshot that was seconds old.
- **Cause:** Clients computed `created_before`, which was compared with the leader's timestamps.
- **Fix:** Clients send `older_than_millis`, and the node subtracts it from the leader's time. `created_before` still works over HTTP.
- **Test:** `test_prune_ignores_clock_of_client`.
- **Cost and limits:** One more read from the leader. A [later fix](leader-clock-prunes-new-data.md) covers a leader whose own clock is wrong.
