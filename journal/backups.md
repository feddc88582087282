# Backups

**Problem.** An operator had only copies of data directories: three copies of each part, the cluster's secrets and identity, and no way into a cluster of another size.

## Artifact ids

| Option | Verdict |
|---|---|
| A restore keeps the ids | Nothing to rewrite. But the commonest restore, of a snapshot that was deleted by mistake, meets tombstones, and nodes trust whatever copy they have under an id |
| Restore each artifact as a derivation of an earlier one | Needs no new command, but has one base per layer. Two children of a deleted snapshot would store its parts twice |
| **New ids, as sparse layers of task stages** | The stage already confirms copies, survives a leader and repairs after a loss. Up to 127 artifacts go into one stage. The last commit sets origins and references, and then releases the job's hold on all of them, so a deleted base ends with exactly its shared parts |

No part contains an artifact id. The JSON of specifications and outputs has them in `index_artifact_id` and `base_id`, which are replaced by name, so a new job type needs no code for backups.

Three things depended on ids in ways that were not planned for:

- `prune --keep-latest` orders snapshots by id. Restoring table by table would have made it delete the wrong ones, so snapshots go first, in their old order.
  That was not enough: after a restore beside newer data, `--keep-latest 1` selected that data and kept the backup's. Ordering by date would let a wrong clock delete again, and requiring both orders everywhere would
  let one date in the future keep its item. So a snapshot records that it was restored, and only where it or its jobs are involved must the dates agree with the ids.
- Nodes cache results by job id and finish time. A job that is deleted and restored has both again, and other artifacts. The version now includes the snapshot's id. The pieces of an export do not check their job, and still failed in two test runs, so a node also drops a result whose artifacts it collects.
- The first idea gave the placement group of an absent part the nodes of the next written one. A long layer with one written part would have put a whole snapshot on three nodes.

## The location

| Question | Options | Choice |
|---|---|---|
| A part's key | Its content's hash would also span restores. But the manifests have 64 bits, which users can make collide, and the first release's artifacts have none | The cluster's hash, the artifact and the index. A listing tells what is missing, so a second backup reads no old part, and a failed one resumes |
| One backup or many | Replacing the backup bounds the size. A scheduled job on the new, empty cluster would then destroy it | Nothing is deleted, and an empty cluster refuses |
| One state | Pinning by stage inputs would put all artifacts into one plan | One entry makes each voter keep references to its immutable records, and retain their artifacts until the job ends |
| The restored entries | One entry has 16 MB, and 300 large snapshots about twice that | Pages of 1 MB, which the last commit publishes together |

## Object storage

| Question | Options | Choice |
|---|---|---|
| An export's draft | Parts in place need no copy. But deleting an expired draft would then delete under the final name, which another export may have by then, and a crash after the manifest would make the retry delete a finished export | A prefix of its own, and copies on the server. A deletion never leaves `.draft-ID`. The leader copies 32 parts at a time |
| The rules of part files | A second implementation for keys, or a file system provider, whose library needs native code | `PartFiles` reads a `FileTree`, which one recursive listing answers |
| An object that changes | A request for the version after each read, as for local files | The listing's ETag goes to all workers, and every read sends `If-Match` |
| The HTTP client | The SDK's default brings Apache's client and a second Netty | The JDK's |

The SDK does not continue a response that is cut, so `S3InputStream` does. Its three attempts failed the first test with throttling and cuts; the default is now eight.
The SDK's client is created at the first request, so a node without `s3://` locations and the command line never load it.

A worker reads one range at a time, of 0.75 to 16 MiB. That was only run on loopback; with 30 ms per request, the smallest would limit a worker to about 20 MB/s.

## Speed

`transport` at scale 23, seed 77, with its index, a depot run and a tree: 302 parts, 510 MB. Three cores of a host with a load of 79 on 32, and one disk for the nodes and the location.
Three nodes back up, and four restore two copies. Beside each job, one `dd` moved the same bytes with `conv=fsync` or `iflag=direct`. The jobs' own seconds; the command adds 0.35.

| | Job | `dd` | Share of its speed |
|---|---|---|---|
| Create | 0.92, 0.95, 0.92 | 0.73, 0.75, 0.78 | 79 to 85% |
| Create again | 0.07, with no part | | |
| Verify | 0.47, 0.47, 0.43 | 0.37, 0.39, 0.41 | 80 to 95% |
| Restore | 3.5, 2.4, 2.2 | 1.4, 1.7, 1.5 | 40% in new JVMs, then 68 and 71% |

A backup reads its parts from the page cache here. Separate machines and the speed of S3 were not measured.
