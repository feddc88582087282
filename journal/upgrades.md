# Upgrading from the first release

## The problem

The first release ignores unknown JSON fields, so beside a newer node it would drop a token's role without an error. Its
documented rolling restart also went on past a release that never started: `cluster wait` exited with 0 when three of
eight nodes were down, because the others had made the copies again.

## Pinning the formats

| Option | Verdict |
|---|---|
| Build the old commit in the test | Needs the git history and a second Maven build in every run |
| One stored file per format, in unit tests | Misses what joins them: placements, a job between two waves, the Raft files |
| Whole data directories, and the release's replies | Chosen. 2.2 MB for six nodes, since xz removes the replicas |

The release plans cells of at least 16,384 vertices, and an index has a second level only from 16 cells, which means
300,000 vertices. The writer therefore lowers three planning constants while it loads, and gets three levels from 8,104
vertices. All results come from the unchanged release.

Reading the stored parts, and not trusting the graphs' names, showed two wrong guesses. A graph with degrees from a power law
produced no savings columns, since too few edges touched a hub. With 80% of the edges at hubs it had so few boundary
vertices that it got an index instead. 70%, at ten edges per vertex, gave savings in both directions.

A Raft snapshot needs 8,192 entries, but every restart writes one too, so the writer restarts between two halves of its work.
The key of a deleted job expires after seven days of wall time. The test expects the refusal before that and a new job
after it; `CatalogReplayTest` has fixed times.

## Detecting the old release

| Option | Verdict |
|---|---|
| Only raise the protocol version | The old node closes the connection without a reason. The new one would convert its directory and wait, and a rolling upgrade would take the voters away one by one |
| Ask `GET /v1/health` | Does not say whose cluster answers |
| Convert only once a new leader exists | Every writer of every format would have to wait, the election's own files included |
| Send a hello of version 1 before the first write | Chosen. The reply proves the cluster secret, and the probe ends before any request |

Any old node counts, not only a leader: the probe then needs no call of the old protocol, and a cluster between two leaders is not
mistaken for a stopped one. Only a directory that this release has not used is probed, so restarts pay nothing.

The exit code is 2, which systemd does not restart. With restarts, the node would convert its directory at the first moment at
which the old cluster happens to be down. `install-node` runs the same check before it copies anything, so the old node keeps running.

In the other direction, the release checks the version of `node.json` before it opens its log or collects garbage, and its
scrubber first runs after 10 s. Raising that version is enough: with the released jar, `diff -r` found no change in a converted
directory. It does delete unfinished temporary files first. If `node.json` is damaged as well, this guard is gone.

Not covered: old nodes that are all paused or cut off during the 5 s of the probe look like a full stop.

## `cluster wait`

Failing whenever a node is down would break the documented wait for the repair after a loss, where the dead node stays listed.
The plain command therefore warns, and `--machine` fails. A restart closes the node's sockets, which the leader notices at once.
A machine that falls silent instead can stay `up` for longer than the 5 s of the wait in a cluster whose timeouts are scaled.

## File modes

Ratis creates and renames its files with the default mode. Changing modes after each write would leave a window, and miss the next
new writer. The node calls `umask` through the foreign function API instead, which works however it was launched. Server-side exports are the one
output that others must read, so they get the inherited mask back. Existing trees are changed bottom-up, so that a later start skips a
directory that is already private and does not visit every blob.
