# A deposed leader could make a wiped voter count in a recovery

- **Found by** the model check, with `-Dmodel.walkCount=1500`. It was not run on real processes.
- **Symptom.** A commit is on A, B and C, and A loses its log. The previous leader, which has not noticed its successor, gives A a new id and writes the joint entry. With B and C absent, that leader, A and the fifth voter pass for three logs, and a confirmation loses the commit although no disk was rolled back.
- **Cause.** Ratis writes a joint entry once the new member has caught up, without hearing from a quorum.
- **Fix.** The leader confirms its term with a quorum after the node has joined. A's old id cannot answer, so that quorum includes B or C.
- **Test.** The model has this rule, and its random walks found the loss without it. No test on Ratis shows it.
- **Cost.** One round of probes for each added voter.
