# A repeated key got `NOT_FOUND` during the deletion of its job

**Found by** a review, in 26 of 100 attempts on real processes.

**Cause.** The leader answers a key with the job's status, and the node then reads the job's details in a second call. A deletion between the two made that call's error the response.

**Fix.** Jobs disappear only by deletion, so `NOT_FOUND` from the second call is the `CONFLICT` that the leader would have sent a moment later. The same holds for a submission that the leader
recognizes as a repetition, and for a reindex that joins a build. If a later read of `RepetitionChecker` finds nothing, it asks for the key again.

**Rejected.** Returning the details with the status would not close the gap: those of a finished job are in a blob, which the deletion removes.

**Test.** `RepeatedRequestTest.keyGetsItsJobOrConflictDuringTheDeletion` repeats a key on eight threads during ten deletions. It fails without the fix.
