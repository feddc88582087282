# A job that ran again after a rebuild was unreadable

**Found by** the independent tester of the operator's tools.

**Symptom.** The job was `complete`, and every node answered `artifact … does not exist` until all were restarted.

**Cause.** The rebuilt catalog had lost the job's completion, so the job wrote a second result. `ResultCatalog` cached the first by job id alone, and passed it on to other nodes.

**Fix.** The leader's check and each call to a holder carry the job's finish time. A cached result with another time is dropped, and the read is repeated.

**Test.** `RepeatedJobTest`.

**Cost.** None.
