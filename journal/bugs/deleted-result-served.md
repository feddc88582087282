# A node served a deleted result without the leader

- **Found by:** a review of the manual's caveats.
- **How it showed:** A job was deleted, and the leader was then paused. A follower that had read the result before answered `distance` with
  status 200.
- **Cause:** `JobChecker` gave up on the leader after 1 s, and later reads skipped the check. Pieces of exports never had one.
- **Fix:** Every read and every piece waits for its check, which still runs beside the read.
- **Test:** `DeletedResultTest`. `JobCheckerTest` expected the old behavior and was replaced.
- **Cost and limits:** Availability: reads wait for an election, and fail without a leader. The manual promised both linearizable reads and
  reads without a leader, but a node that is cut off cannot know of a deletion, so only one can hold. Each piece costs a read from the
  leader; not measured.
