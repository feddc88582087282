# Quotas and the audit log

**Problem.** A job, two exports, two deletions and a revocation left no line that named a user, and one analyst could fill all disks.

| Where events are stored | Verdict |
|---|---|
| In the catalog | As durable as a job. But reads and refusals would become commits, which anyone without a token could cause, and the voters' heaps would bound the history to days at 100 events a minute |
| As blobs | Repaired like other data, but a batch waits for an artifact id and two commits, and each needs an entry |
| **A file on the serving node and two others** | Needs no leader and no heap, and grows with the cluster. An event is not atomic with its change, and a lost copy is not replaced |

None of the three was measured. A request does not wait for its event, since a hung disk would then stop a node's requests.

A quota is checked at the submission, against a walk over all artifacts, and only for users who have one. A counter per user would be cheaper, but would have to follow every
part that a deleted base leaves to its derivations, in every voter's replay.
