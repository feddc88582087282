# Journal

One file per design decision: the problem, every option with its numbers, and the wrong guesses. Entries describe the
commits that they name; [the manual](../README.md#documentation) describes the current product.

## Foundation

- [Workers, steps and cells](architecture.md)
- [One class per job type](job-types.md)
- [Exports as jobs, the file store and row sources](export-jobs.md)
- [Baseline](baseline.md)
- [Generating the standard graphs](graph-generator.md)
- [Oracles at scale 26](oracle-speed.md)

## Loading

- [Parsing edge lists in parallel](edge-list-parsing.md)
- [Parquet, compressed files and copies of uploads](input-formats.md)
- [Text vertex ids](text-ids.md)
- [Partitioning without coordinates](partitioning.md)
- [The load's time and memory](load-cost.md)
- [A load in half of the memory](load-memory.md)
- [Rows with two weights, sectioned parts and the distance layout](edge-schema.md)
- [Which column has which role](column-roles.md)
- [Reading the values of a row](row-values.md)
- [Refusing truncated and stale input](incomplete-input.md)
- [Checking the input rules from outside](input-trial.md)
- [One input contract instead of guesses](input-contract.md)
- [A load without a request per edge](load-records.md)
- [One gzip file on all workers](parallel-gzip.md)
- [Resumable loads and index builds](resumable-loads.md)
- [Derived snapshots](derived-snapshots.md)
- [Benchmarks of a night and a working day](night-and-day-benchmarks.md)

## Shortest paths

- [The search inside a cell](search-kernel.md)
- [Choosing Δ](adaptive-delta.md)
- [Balancing a plain wave](work-budget.md)
- [Reproducing F1 and F2](scale-failures.md)
- [Storing a plain wave](plain-results.md)
- [Pruning small-world graphs](landmark-pruning.md)
- [Sources as lanes on power-law graphs](source-lanes.md)
- [Frames and supersteps of a plain run](plain-frames.md)
- [A sliding window of sources](source-window.md)

## The index

- [Running sources through the index](cell-index.md)
- [Contracting one cell](index-contraction.md)
- [Searching the index's core](core-search.md)
- [More levels for the index](index-levels.md)
- [One JVM in a hundred boxed its vectors](vector-boxing.md)
- [Rows of 256 sources](wide-rows.md)
- [16-bit lanes, and wide rows everywhere](short-lanes.md)
- [Passing distances between the levels of the index](distance-rows.md)
- [Moving cells from slow machines: tried and removed](cell-balancing.md)
- [Exact sums of doubles](exact-sums.md)
- [The index's queries on exact sums](exact-sweep.md)
- [Ties and exact weights in the contraction](index-ties.md)
- [Uniform regions: `raster`](uniform-regions.md)
- [Pruning edges before the contraction](exact-pruning.md)
- [Partitioning graphs with many long edges](long-arcs.md)
- [Searching a large core with sources as lanes](row-search.md)
- [One search planner](search-planner.md)
- [Two views of a cell, and what relies on the weight order](cell-views.md)
- [The depot run as tasks over a dataflow](depot-dataflow.md)
- [Entry arcs](entry-arcs.md)
- [Warming up the sweeps](sweep-warm-up.md)

## Spanning trees and verification

- [Borůvka: where the edges are decided](boruvka.md)
- [The first tree on a cluster](first-tree.md)
- [The tree of a graph without locality](filter-boruvka.md)
- [Certificate checks](certificate-checks.md)

## Cluster

- [Transport: barrier, flow control and failure detection](transport.md)
- [The catalog: fencing, tombstones and placements](catalog.md)
- [Ids that a forgotten commit cannot share](unique-ids.md)
- [Scheduling steps](scheduling.md)
- [Task stages](task-stages.md)
- [Priorities, memory shares and the disk estimate](priorities-and-memory.md)
- [Failure detection and routing around faults](failure-detection.md)
- [Half-broken machines](half-broken-machines.md)
- [Inventories and repair](repair.md)
- [Voters that restart with old or empty disks](voter-rejoin.md)
- [A node's start and its first job](node-warm-up.md)
- [A thousand nodes](thousand-nodes.md)
- [Finishing a load on 400 machines](large-cluster-timeouts.md)
- [Runs on separate machines](separate-machines.md)
- [Recovery that does not guess, and a rebuild that makes a new cluster](recovery-confirmation.md)
- [Voters that count, large catalogs and the last resort](voter-redundancy.md)
- [Job details outside the catalog](job-details.md)
- [Placement groups](placement-groups.md)
- [Uploads as leased artifacts](leased-uploads.md)
- [Idempotency keys, and building an index again](idempotency-and-reindex.md)
- [A reserve for full disks](full-disks.md)
- [Room for repair](room-for-repair.md)
- [Upgrading from the first release](upgrades.md)

## Fault tests

- [Fault testing on real processes](fault-testing.md)
- [A clock for the control plane's tests](injected-clock.md)
- [The time of the tests](test-time.md)
- [Independent check of the promises](independent-check.md)

## Reviews

- [A trial as a new analyst and a new operator](new-user-trial.md)
- [Review of `graph` and `engine`](review-engine.md)
- [Review of the cluster modules](review-cluster.md)
- [Review of the input, HTTP and benchmark code](review-product.md)

## Interfaces

- [The client: paused nodes, bulk transfers and start-up time](client.md)
- [The Python client: libraries, types and transfers](python-client.md)
- [Routes: recovering a path from stored distances](routes.md)
- [Exports and subset queries](exports.md)
- [Tables: sweeping only what the targets depend on](restricted-sweep.md)
- [Tables and exports on one scatter-gather executor](scatter-gather.md)
- [Distances and routes without sweeping whole cells](point-reads.md)
- [The nearest source of every vertex](nearest-sources.md)
- [Resolving vertex ids](vertex-resolution.md)
- [Named tokens](tokens.md)
- [Job traces](job-traces.md)
- [Exports that other tools read correctly](export-encodings.md)
- [Output files and Python tables](client-files.md)
- [Bounding what requests take from a node](request-limits.md)

## Bugs

One file per bug, by file name. See also [the open bugs and their tests](open-bugs.md), and [what the fixes cost](cost-of-the-fixes.md).

- [A second rebuild preferred an abandoned one to the former voters' commits](bug-abandoned-rebuild-and-former-voters.md)
- [The source of an abandoned rebuild returned and hid the real catalog](bug-abandoned-rebuild-takes-over.md)
- [The voters of an abandoned rebuild formed a second cluster](bug-abandoned-rebuild-voters.md)
- [An accepted job exhausted the heap](bug-accepted-job-exhausts-heap.md)
- [A job was accepted and then failed for disk](bug-accepted-then-no-disk.md)
- [The uploads of an accepted load expired](bug-accepted-uploads-expire.md)
- [An added edge took the id of a skipped row](bug-added-id-of-skipped-row.md)
- [Added edges were read by guesses that a load refuses](bug-addition-guesses-columns.md)
- [A derivation failed if every added row was skipped](bug-all-additions-skipped.md)
- [Artifact ids repeated after a restore of all voters](bug-artifact-ids-after-restore.md)
- [The cache of stage assignments held 32 copies of a long source list](bug-assignment-cache.md)
- [Background work stopped silently after an exhausted heap](bug-background-work-after-full-heap.md)
- [Backups of five former voters outrank the cluster](bug-backups-of-former-voters.md)
- [A rebuild from old backups reported that no commit was missing](bug-backups-pass-as-current.md)
- [A blocked job failed as soon as the last node returned](bug-blocked-start-time.md)
- [The time bounds of a job started again under each leader](bug-bounds-restart-under-new-leader.md)
- [Exit code 3 followed an attempt that the JDK had resent](bug-busy-after-resend.md)
- [Exit code 3 did not mean that nothing was accepted](bug-busy-after-unanswered-attempt.md)
- [The copies on a dead disk counted while they were in the page cache](bug-cached-copies.md)
- [Near the least memory a depot run took 95 times as long](bug-cell-decoded-per-source.md)
- [A change file was matched by another id column](bug-change-id-column.md)
- [The values of an ignored id column were applied as row indexes](bug-change-ignored-id-column.md)
- [Added edges ignored the options of the base's load](bug-change-ignores-load-options.md)
- [A change file was read from another reverse weight](bug-change-reverse-weight-column.md)
- [A change file was read from another weight column](bug-change-weight-column.md)
- [A change in metres was applied to a base in kilometres](bug-change-weight-unit.md)
- [A restore without preserved times passed as the original log](bug-checksum-restore-passes-as-original.md)
- [Job ids repeated, and rebuilds were misordered, if the clock was behind](bug-clock-behind-after-restore.md)
- [A comment above a change became its header](bug-comment-as-ignored-key.md)
- [A comment in the default order stopped a load](bug-comment-in-default-order.md)
- [A flag below a commented header became the weight](bug-commented-header-without-weight.md)
- [An update below `# km,osmid` changed another edge](bug-commented-key-second.md)
- [Commented headers were skipped as prose](bug-commented-names-skipped.md)
- [Concurrent depot runs ended nodes](bug-concurrent-depot-runs.md)
- [Concurrent launchers could choose the same ports](bug-concurrent-launchers-share-ports.md)
- [Copied logs and one unwritable voter left the cluster without a leader](bug-copied-logs-block-recovery.md)
- [A resumed node and its copy at the same address displaced each other](bug-copy-at-same-address.md)
- [A copied data directory displaced its original after an election](bug-copy-displaces-original.md)
- [A copy on a replaced process counted for its replacement](bug-copy-written-to-replaced-process.md)
- [A corrupt obsolete log directory kept a voter out of recoveries](bug-corrupt-member-directory.md)
- [Currency symbols were not compared in Windows-1252](bug-currency-in-other-encodings.md)
- [Weights in two currencies were added](bug-currency-symbols.md)
- [Input that is cut at a boundary loads as complete](bug-cut-input.md)
- [Python took a response cut within its headers for an empty one](bug-cut-response-headers.md)
- [A damaged Parquet page could hang a worker](bug-damaged-parquet.md)
- [A damaged promise let a recovery forget commits](bug-damaged-promise.md)
- [A resumed server-side export published a damaged part](bug-damaged-staged-part.md)
- [A job's plots disagreed with its metrics](bug-dashboard-plots.md)
- [The dashboard showed an outage as healthy](bug-dashboard-stale-data.md)
- [A dataset of a sorted Arrow table gave its `RangeIndex` to other rows](bug-dataset-range-index.md)
- [A node could stay up without its timers or Raft threads](bug-dead-timer-thread.md)
- [A passed deadline was accepted by the next leader](bug-deadline-reopens-after-failover.md)
- [Changes to a base with decimal commas were off by 1000](bug-decimal-comma-changes.md)
- [An added DIMACS file gave a zero-based graph a further vertex](bug-declared-phantom-vertex.md)
- [One DIMACS arc could not be added to a large base](bug-declared-vertices-capacity.md)
- [Readers of jobs with long source lists blocked each other](bug-decoded-jobs-deadlock.md)
- [A delayed deletion removed a later snapshot or token](bug-delayed-deletion.md)
- [A node whose `blobs/` was deleted reported a full disk for good](bug-deleted-blob-directory.md)
- [A node served a deleted result without the leader](bug-deleted-result-served.md)
- [A depot list was read from a value column](bug-depot-column.md)
- [A derivation made no old vertex a hub](bug-derivation-makes-no-hub.md)
- [The estimates of a derivation omitted added rows](bug-derivation-omits-added-rows.md)
- [One new weight rounded the unchanged ones](bug-derivation-rounds-weights.md)
- [A derived snapshot shared a part that had lost a copy](bug-derive-shares-lost-copy.md)
- [An index shared parts that had two copies](bug-derived-index-shares-lost-copy.md)
- [Rows exported to `/dev/fd/3` were overwritten by its next write](bug-descriptor-offset.md)
- [A new leader accepted a drain that left four live machines](bug-drain-after-leader-change.md)
- [A drained node had the only copy of a queued load's upload](bug-drain-loses-uploads.md)
- [A drain was accepted although the other disks were full](bug-drain-without-room.md)
- [A drained node rejoined after its address was reused](bug-drained-node-rejoins.md)
- [Drained nodes hid a slow node](bug-drained-nodes-hide-slow-node.md)
- [A change took effect after its call had ended with `UNAVAILABLE`](bug-effect-after-unavailable.md)
- [An empty column was refused as a possible reverse weight](bug-empty-column-as-reverse-weight.md)
- [A submission to a busy cluster never ended while a node was cut off](bug-endless-busy-retries.md)
- [An excluded holder blocked a repair for five minutes](bug-excluded-holder-blocks-repair.md)
- [A machine stayed excluded after its faulty node was removed](bug-exclusion-outlives-node.md)
- [The command line exited with 4 while its attempt was still valid](bug-exit-before-attempt-expired.md)
- [A download that spanned the upgrade had missing and repeated rows](bug-export-across-upgrade.md)
- [The cleanup of exports delayed the repair of credentials](bug-export-cleanup-blocks-credentials-check.md)
- [An export failed beside a running job](bug-export-fails-beside-job.md)
- [An export of short doubles loaded as decimals](bug-export-of-short-doubles.md)
- [A resumed export failed with its old limit on other nodes](bug-export-old-limit-on-other-nodes.md)
- [A loaded export behaved unlike its snapshot](bug-export-reload-semantics.md)
- [An error suggested the internal fields of an export](bug-export-request-fields.md)
- [An exported snapshot did not load as the same graph](bug-export-round-trip.md)
- [An export's rows were added back reversed](bug-export-rows-reversed.md)
- [Python's Parquet export joined two snapshots](bug-export-splices-snapshots.md)
- [Polls with `"start": true` hid a full export disk](bug-export-start-hides-full-disk.md)
- [Exports took the memory of a running job](bug-export-takes-job-memory.md)
- [An export's empty `reverse_weight` was refused in a change](bug-export-with-empty-reverse-weight.md)
- [A failed server-side export was listed as running](bug-failed-export-listed-as-running.md)
- [A node closed healthy connections on an overloaded host](bug-false-dropped-connections.md)
- [A healthy `verify` of a large tree was restarted as stalled](bug-false-stall.md)
- [fastparquet's boolean columns were refused as damaged](bug-fastparquet-boolean.md)
- [The fault harness sent too few kinds of request](bug-fault-harness-gaps.md)
- [A joining node could set the cluster's fault tolerance](bug-fault-tolerance-of-first-registration.md)
- [The first command after an installation hung on an overloaded machine](bug-first-command-hangs.md)
- [A float32 column of edge ids removed another edge](bug-float32-removals.md)
- [A follower with a wrong clock deleted running exports](bug-follower-clock-expires-exports-and-tokens.md)
- [A voter of another cluster blocked a recovery](bug-foreign-voter-blocks-recovery.md)
- [A worker of another cluster blocked a recovery](bug-foreign-worker-blocks-recovery.md)
- [A process forked during the first download of another thread hung](bug-fork-during-import.md)
- [A replacement worker of a process pool could not transfer data](bug-forked-pool-worker.md)
- [Three former voters formed a second cluster, and then stopped the first](bug-former-voters-second-cluster.md)
- [Former voters form a second cluster with a recognized copy](bug-former-voters-with-copy.md)
- [Voters with no free byte and no reserve elected no leader](bug-full-disk-without-reserve.md)
- [A full export disk was reported as a defect](bug-full-export-disk.md)
- [One nearly full node refused every load of the command line](bug-full-node-refuses-upload.md)
- [A gateway error removed the deadline of a change](bug-gateway-error-drops-deadline.md)
- [A graph's attribute became the direction of an added edge](bug-graph-attribute-as-direction.md)
- [Beside a table, a graph's attributes became its endpoints](bug-graph-attribute-as-endpoint.md)
- [A NetworkX graph beside a table took its endpoints from attributes](bug-graph-beside-table-endpoints.md)
- [A graph in `add_edges` changed the endpoints of a table beside it](bug-graph-overrides-base-columns.md)
- [A new leader could miss the fault that caused the handover](bug-handover-loses-fault.md)
- [Later commits damaged a backup of hard links](bug-hard-link-backup-shares-mark.md)
- [A backup of hard links passes as the original log](bug-hard-link-backup.md)
- [A read discarded a healthy copy that had just been written](bug-healthy-copy-discarded.md)
- [A disk that hung during an upload stalled the load](bug-hung-disk-stalls-upload.md)
- [A hung export directory blocked downloads on every node](bug-hung-export-blocks-downloads.md)
- [A hung export directory blocked the reads of other large jobs](bug-hung-export-pins-job.md)
- [A hung disk on one holder blocked reads](bug-hung-holder.md)
- [A hung disk on the leader stopped the cluster](bug-hung-leader-disk.md)
- [An id such as `-hub` printed the help with exit code 0](bug-id-read-as-help.md)
- [The fixes for hung disks added five threads to every node](bug-idle-threads.md)
- [`--if-absent` ignored the kind of change](bug-if-absent-change-kind.md)
- [`--if-absent` ignored a replaced base](bug-if-absent-replaced-base.md)
- [`if_absent` refuses an equal table in other batches](bug-if-absent-table-batches.md)
- [A pinned `snapshot_id` in the query was ignored](bug-ignored-query-parameter.md)
- [An import's idempotency key ignored a changed file](bug-import-key-changed-file.md)
- [An import's key returned its first job for changed files that a load would refuse](bug-import-key-unlistable-files.md)
- [An import loaded a fragment if one node lacked a part](bug-import-missing-part.md)
- [A backup that rsync restored passed as the original log](bug-incremental-restore.md)
- [A job of high priority waited for an index build of low priority](bug-index-priority-inversion.md)
- [The index build failed when shortcuts raised a vertex's degree](bug-index-region-overflow.md)
- [A file or directory that changed during its load gave rows of two versions](bug-input-changes-during-load.md)
- [`install-node` accepted directories that the service would not find](bug-install-wrong-directory.md)
- [`remove_edges` with a Polars Int128 column panicked](bug-int128-removals.md)
- [An interrupted load kept its uploads for six hours](bug-interrupted-load-keeps-uploads.md)
- [A crash right after a rebuild left a cluster that could neither recover nor be rebuilt](bug-interrupted-rebuild.md)
- [Isolated vertices were lost in a load and in an export](bug-isolated-vertices-dropped.md)
- [Python's `list_jobs` mixed the jobs of snapshots with one name](bug-jobs-of-snapshot-object.md)
- [A trailing `--json` printed no document after a bad value](bug-json-after-bad-value.md)
- [A repeated key got `NOT_FOUND` during the deletion of its job](bug-key-during-deletion.md)
- [A delayed HTTP deletion removed a later snapshot](bug-late-deletion-by-name.md)
- [A paused node started a finished or cancelled export again](bug-late-export-start.md)
- [A node that knew a rebuild followed the leader of obsolete voters](bug-late-node-follows-obsolete-voters.md)
- [The leader marked nodes down that answered its other calls](bug-late-probes.md)
- [A test waited in vain for the deletion of a failed stage's parts](bug-late-write-outlives-collection.md)
- [A leader with a wrong clock made `prune` delete new data](bug-leader-clock-prunes-new-data.md)
- [A leader stayed among machines that could not run a stage](bug-leader-in-partition.md)
- [A leader that reached only wrong clocks made `prune` delete new data](bug-leader-reaches-only-wrong-clocks.md)
- [Rows of a depot or target list were dropped](bug-list-drops-rows.md)
- [A list was refused because of the working directory's name](bug-list-in-working-directory.md)
- [The first ids of a list were skipped as titles](bug-list-loses-first-ids.md)
- [Lists ran from another column than their partition key, or were refused below any key](bug-list-partition-keys.md)
- [A list skipped an invalid first id as a title](bug-list-skips-invalid-first-id.md)
- [A listed load had no snapshot id](bug-listed-load-lacks-id.md)
- [An accepted load exhausted small heaps](bug-load-in-small-heaps.md)
- [The loader guessed where a file had two readings](bug-loader-guesses.md)
- [What the loader still guessed](bug-loader-remainders.md)
- [A full export disk was `INTERNAL` in other languages](bug-localized-full-disk.md)
- [Very small or large doubles exceeded an export's piece](bug-long-doubles-exceed-piece.md)
- [Reads of jobs with long source lists exhaust the heap](bug-long-source-list-reads.md)
- [Long source lists exhausted the heap of one leader after another](bug-long-source-lists.md)
- [A lost response made one command submit two jobs](bug-lost-response-second-job.md)
- [A valid LZ4 Parquet file loaded with wrong weights](bug-lz4-parquet.md)
- [The metrics counted silent nodes as up](bug-metrics-miss-silent-nodes.md)
- [A minority of the running machines could set the cluster time](bug-minority-sets-cluster-time.md)
- [An outdated host name gave wrong distances, and kept healthy nodes down](bug-misdirected-connection.md)
- [Two messages of a load were untrue](bug-misleading-load-messages.md)
- [One missing locale garbled arguments](bug-missing-locale.md)
- [A rolling restart from fe5e171 failed accepted loads](bug-mixed-releases.md)
- [The command line printed JVM warnings for a compressed Parquet list](bug-native-access-warning.md)
- [A negative weight below an export's header was skipped](bug-negative-weight-in-added-export.md)
- [Python ignored the direction of an added graph](bug-networkx-addition-direction.md)
- [Python read the oneway attribute of an added graph](bug-networkx-addition-oneway.md)
- [New clients misread input and responses on nodes of an earlier release](bug-new-client-on-old-nodes.md)
- [A new cluster could stay without a leader](bug-new-members-stop-during-formation.md)
- [A new cluster secret invalidated every token](bug-new-secret-invalidates-tokens.md)
- [The nightly script accepted a blank `times.csv` and a cut UTF-16 list](bug-nightly-blank-or-utf16-file.md)
- [The nightly script accepted an empty or cut file](bug-nightly-cut-file.md)
- [The nightly script refused an empty file with a byte order mark](bug-nightly-empty-file-with-mark.md)
- [No documented alert fired without a leader](bug-no-alert-without-leader.md)
- [Voters without free inodes elected no leader](bug-no-free-inodes.md)
- [No test dropped unsynced writes, and three could skip in CI](bug-no-power-loss-test.md)
- [A null element in a request got status 500](bug-null-request-element.md)
- [Bearings were refused in Parquet and ignored in CSV](bug-numeric-bearings-in-parquet.md)
- [Changes to snapshots of earlier releases were misread](bug-old-snapshot-changes.md)
- [One old volume beside two absent voters lost a load](bug-old-volume-beside-absent-voters.md)
- [One job's exception stopped the scheduling of all](bug-one-job-stops-scheduler.md)
- [A base whose reverse weights were all -1 forgot that it had them](bug-one-way-base-loses-reverse-role.md)
- [A run that fitted the disks failed after a leader restart](bug-open-stage-counted-twice.md)
- [Several moving votes gave one zone three of six](bug-order-of-several-vote-moves.md)
- [Ordinary files were refused as ambiguous](bug-ordinary-files-refused.md)
- [A `ParquetDataset` raised a raw `ValueError`](bug-parquet-reader-as-stream.md)
- [A partial partition failed every collective job](bug-partial-partition-stalls-jobs.md)
- [Partitions by direction loaded without it](bug-partition-key-with-role.md)
- [Partition keys behind links were missed](bug-partition-keys-behind-links.md)
- [Partition keys were judged by a copy of the rules for columns](bug-partition-rules-differ-from-columns.md)
- [The load of a skewed graph never finished](bug-partitioner-recursion.md)
- [`path` did not return in a zero-weight region with hubs](bug-path-cache-thrashing.md)
- [`path` failed on full disks](bug-path-on-full-disks.md)
- [`path` was refused in a large zero-weight region](bug-path-refused-in-zero-weight-region.md)
- [Each leader could stop a stage twice more](bug-preemptions-under-new-leader.md)
- [Leader changes let jobs of low priority starve](bug-priority-delay-under-new-leader.md)
- [Prune deleted a snapshot that took a planned name](bug-prune-by-name.md)
- [Prune measured age by the client's clock](bug-prune-client-clock.md)
- [A fork deadlocked the Python client](bug-python-fork-deadlock.md)
- [Python rewrote the id 1.5 as `15e-1`](bug-python-mixed-ids-respelled.md)
- [Python's output names differed from the command line's](bug-python-output-names.md)
- [A set of text ids gave another request in every process](bug-python-set-order.md)
- [Python could not submit over a slow link](bug-python-slow-submission.md)
- [Python changed weights of mixed types](bug-python-weights.md)
- [A queued load became another graph at an upgrade](bug-queued-load-across-upgrade.md)
- [A quoted depot lost its padding](bug-quoted-depot.md)
- [Damage under a Raft log went unnoticed, and a restart dropped later commits](bug-raft-damage.md)
- [Three failures that were each seen once](bug-rare-consensus-failures.md)
- [Rare forms of input that were misread](bug-rare-input-forms.md)
- [The README compared with a slow build of the peer](bug-ratios-against-stock-peer.md)
- [A voter forgot its intact log after a read error](bug-read-error-forgets-log.md)
- [One read error on `credentials.json` left a node stopped](bug-read-error-taken-for-missing-file.md)
- [A replaced machine that rebooted stalled searches](bug-rebooted-machine-keeps-listening.md)
- [One unwritable node made a rebuild fail](bug-rebuild-beside-unwritable-node.md)
- [The documented steps after a rebuild gave a user the data of an earlier one](bug-rebuild-inherits-revoked-data.md)
- [After a rebuild at new addresses, one wrong clock set the cluster time](bug-rebuild-source-sets-time.md)
- [A refused load kept its uploads for six hours](bug-refused-load-keeps-uploads.md)
- [A reindex failed because an earlier build was deleted](bug-reindex-beside-deletion.md)
- [A reindex with a priority could not be repeated after the upgrade](bug-reindex-key-after-upgrade.md)
- [A repeated reindex key returned another job](bug-reindex-key.md)
- [A stage used one index and pinned another](bug-reindex-race.md)
- [An index build was refused in the memory in which the snapshot was loaded](bug-reindex-refused-in-same-memory.md)
- [A reinstallation replaced the node's JDK, and dropped seeds](bug-reinstall-drops-jdk.md)
- [`install-node` dropped the options that it was not given](bug-reinstall-drops-options.md)
- [The released Python client got a false edge from a new node](bug-released-client-false-edge.md)
- [The released clients could not repeat a derivation, and the error did not say why](bug-released-client-repeats-derivation.md)
- [A removal list's header was skipped as a title](bug-removal-header-skipped.md)
- [Changes under an ignored key's name hit other edges](bug-removal-key-name-dropped.md)
- [A repaired link still counted as broken](bug-repaired-link.md)
- [Repeating an interrupted lossless rebuild revoked every token](bug-repeated-lossless-rebuild.md)
- [Python's Parquet export gave up at its second failure](bug-repeated-stream-times-out.md)
- [A replaced process evicted its replacement](bug-replaced-node-evicts-replacement.md)
- [A depot run with the index exhausted the heap](bug-replicated-top-exhausts-heap.md)
- [A request that was applied while the leader stepped down got no reply](bug-reply-lost-at-step-down.md)
- [A request id without an idempotency key did not make a success final](bug-request-id-without-key.md)
- [Another spelling of a base's id became a second vertex](bug-respelled-vertex-id.md)
- [After a restore, one old disk replaced the catalog of four intact voters](bug-restore-repeats-generation.md)
- [Running nodes refused the leader of restored voters](bug-restore-repeats-terms.md)
- [The CSV of a stored result changed its bytes with the upgrade](bug-result-csv-bytes.md)
- [Reverse costs were misread on an undirected base](bug-reverse-cost-undirected-base.md)
- [The reverse of a weight was ignored under some names](bug-reverse-of-named-weight.md)
- [An update of the reverse weight removed a self-loop](bug-reverse-update-drops-self-loop.md)
- [An update removed an edge of a base with one weight per row](bug-reverse-weight-role-persists.md)
- [A rebuild brought back revoked tokens, and a second one repeated job ids](bug-revoked-token-after-rebuild.md)
- [The copies of a wave's rows exhausted the heap](bug-row-copies-exhaust-heap.md)
- [A table with long ids exceeded a worker's memory](bug-row-groups-of-long-ids.md)
- [A voter's scrubber logged errors of Ratis](bug-scrubber-errors.md)
- [Behind a sentinel weight, all distances were in one bucket](bug-search-behind-sentinel.md)
- [A search in the least accepted heap ended a small node](bug-search-in-least-small-heap.md)
- [A second rebuild lost the first one's commits, and called itself lossless](bug-second-rebuild-misses-first-source.md)
- [Sentinel weights put all distances into one bucket](bug-sentinel-weights.md)
- [A cancelled server-side export started again](bug-server-export-cancellation.md)
- [Server-side exports shared a name, and passed to a new token](bug-server-export-name-and-owner.md)
- [An added machine never got its share after a change of leader](bug-share-lost-at-leader-change.md)
- [`redundancy full` held after a loss](bug-silent-node-counts-as-up.md)
- [A voter acknowledged entries without its sync mark](bug-silent-sync-mark-failure.md)
- [A submission whose body took over 60 s always expired](bug-slow-body-always-expires.md)
- [Python downloaded pieces repeatedly on a slow link](bug-slow-link-duplicates-pieces.md)
- [Polls that were a minute apart never saw an export's failure](bug-slow-poll-misses-export-failure.md)
- [A damaged copy counted for hours](bug-slow-scrubber.md)
- [A large upload over a slow link always failed](bug-slow-upload.md)
- [A user's small jobs starved the same user's large job](bug-small-jobs-starve-large-job.md)
- [Leaving out a small node could put two copies in one zone](bug-small-node-zone.md)
- [One small node failed jobs that the others could run](bug-small-node.md)
- [A node's own option let an abandoned rebuild lead](bug-sole-voter-option.md)
- [One node's failing spill file failed its job](bug-spill-fills-disk.md)
- [A stage that was longer than the time between faults never ended](bug-stage-longer-than-faults.md)
- [A new voter deleted the log that the cluster needed](bug-staged-member-deletes-log.md)
- [A member that had only caught up recovered an abandoned rebuild](bug-staged-member-recovers-sole-voter.md)
- [A poll of a healthy export got the error of a cancelled run](bug-stale-export-failure.md)
- [The weight format in a frame's attrs rounded the weights that replaced the exported ones](bug-stale-format-marker.md)
- [A node kept an outdated list of nodes](bug-stale-node-list.md)
- [A job that ran again after a rebuild was unreadable](bug-stale-result-after-rebuild.md)
- [A Python `Snapshot` acted on a later snapshot of its name](bug-stale-snapshot-object.md)
- [The launcher ran the classes of a replaced jar](bug-stale-startup-cache.md)
- [Stale voters formed a second cluster](bug-stale-voters.md)
- [A voter with the longest log that could not connect blocked the recovery](bug-stalled-best-log.md)
- [One stalled connection held up a table export and Python's timeouts](bug-stalled-connection.md)
- [The steps back to the retained logs were incomplete](bug-steps-back-to-retained-logs.md)
- [`cluster stop` missed nodes with a long command line](bug-stop-misses-long-command-line.md)
- [The clocks of stopped machines held and caused a wrong cluster time](bug-stopped-clocks-hold-time.md)
- [A stuck step delayed every later collective stage by 3 s](bug-stuck-step-delays-later-steps.md)
- [A stuck worker cost 30 minutes and then its job](bug-stuck-worker.md)
- [A cancelled task ended a thread of the task executor](bug-task-thread-ends-on-cancellation.md)
- [Python transfers failed in a thread that the script did not join](bug-thread-outlives-main.md)
- [A moving vote gave one zone three of six](bug-three-votes-in-one-zone.md)
- [The Java client kept the socket of a timed-out probe](bug-tls-probe-leaks-socket.md)
- [An error about `client.json` printed the token](bug-token-in-config-error.md)
- [`token create --output -` wrote a file named `-`](bug-token-output-dash.md)
- [A job that could never fit had the exit code of a busy cluster](bug-too-large-exit-code.md)
- [A power loss during a log write left the cluster without a leader](bug-torn-log-write.md)
- [A total loaded if rows or parts followed it, and in lists](bug-total-before-other-rows.md)
- [The word total in a change file caused an internal error](bug-total-in-change-file.md)
- [A total without a visible label became an edge](bug-total-without-label.md)
- [Two hung disks in one zone were never excluded](bug-two-hung-disks-in-one-zone.md)
- [A moving vote gave one machine two](bug-two-votes-on-one-machine.md)
- [Memory estimates ignored reverse weights](bug-two-way-rows-estimate.md)
- [A job that failed before its stage opened was retried forever](bug-unbounded-retry.md)
- [An update removed the undirected edges that had no new weight](bug-undirected-update-removes-edges.md)
- [A rebuild preferred an undone restore to four original logs](bug-undone-restore-outranks-originals.md)
- [Running workers refused the leader after a restore was undone](bug-undone-restore-workers-stay-down.md)
- [Unfetched responses ended nodes](bug-unfetched-responses.md)
- [No fixture pinned the formats after 68553c8](bug-unpinned-formats.md)
- [A restarted node reported its own time as the leader's](bug-unprobed-node-clock.md)
- [A process that its address did not reach stopped a healthy node for good](bug-unreachable-process-replaces-node.md)
- [A node overwrote new credentials that it could not read](bug-unread-credentials-overwritten.md)
- [An unreadable copy of an upload counted, and was never reported as lost](bug-unreadable-upload.md)
- [Elections ignored the scaled timeouts](bug-unscaled-leader-timeouts.md)
- [An unreadable mark of a running voter went unnoticed](bug-unscrubbed-marks.md)
- [An unwritable voter with the longest log blocked the recovery](bug-unwritable-best-log.md)
- [The columns of one change altered the meaning of later updates](bug-update-rule-from-change-tables.md)
- [The upgrade guard missed a running cluster with another TLS setting](bug-upgrade-guard-tls.md)
- [The upgrade guard took paused or cut-off nodes for stopped ones](bug-upgrade-guard.md)
- [An accepted load lost its input within the fault tolerance](bug-upload-lost-within-tolerance.md)
- [Verifications of a job with a long source list exhausted the leader's heap](bug-verify-long-source-list.md)
- [`verify` rejected a correct forest that has the vertex -1](bug-verify-vertex-minus-one.md)
- [A thread that could not start ended a voter's maintenance](bug-voter-thread-start.md)
- [A job that waited before its first stage showed no reason](bug-wait-reason.md)
- [A depot run that waited for memory blocked one-source searches](bug-waiting-wave-blocks-small-jobs.md)
- [A wave's width ignored the memory of its upward searches](bug-wave-width-ignores-memory.md)
- [Four tests had been deleted or weakened](bug-weakened-tests.md)
- [A worker that was no seed followed obsolete voters](bug-worker-follows-obsolete-voters.md)
- [A running worker that joined after the backup stayed unregistered](bug-worker-missing-after-restore.md)
- [Wrong clocks on most machines made `prune` delete new data](bug-wrong-clocks-prune-new-data.md)
