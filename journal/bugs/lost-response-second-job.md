# A lost response made one command submit two jobs

**Found by** the independent tester of the clients.

**Symptom.** If the response to `sssp --idempotency-key` was lost, and the job failed or was cancelled before the retry, the command submitted another job.

**Cause.** The command replaces a failed, cancelled or deleted job of its key, and could not tell its own job from that of an earlier command.

**Fix.** The catalog knows the request id that created a job. `MutationRunner.runSubmission` answers every attempt of that request as it did the first, with the job as queued,
or with a `CONFLICT` of its own if the job has been deleted. The false `NOT_FOUND` of a repeated deletion in the same report was fixed by the request ids themselves.

**Test.** `LostResponseTest`.

**Cost.** One more read on the leader when a key has a failed, cancelled or deleted job.
