# Each leader could stop a stage twice more

**Found by** a review of the code.

**Symptom.** A stage that had lost its memory twice to jobs of a higher priority lost it again under a new leader.

**Cause.** The count was only in the leader's memory.

**Fix.** It is part of `record_waits`. A leader that ends between a preemption and that commit still loses one count.

**Test.** `LeaderViewTest.keepsThePreemptionCountOfAStageUnderANewLeader`.

**Cost.** One log entry per preemption.
