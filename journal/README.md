# Journal

One file per design decision: the problem, every option with its numbers, and the wrong guesses. Entries describe the
commits that they name; [the manual](../README.md#documentation) describes the current product.

## Foundation

- [Workers, steps and cells](architecture.md)
- [One class per job type](job-types.md)
- [Exports as jobs, the file store and row sources](export-jobs.md)
- [Baseline](baseline.md)
- [Deleting the support for old programs](old-programs.md)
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
- [One contract for every kind of table](table-contract.md)
- [A load without a request per edge](load-records.md)
- [One gzip file on all workers](parallel-gzip.md)
- [Resumable loads and index builds](resumable-loads.md)
- [Derived snapshots](derived-snapshots.md)
- [Derivations through the edge directory](edge-directory.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [One slow machine in a refresh](slow-machines.md)
- [Machines whose hosts withhold processor time](stolen-time.md)
- [The stored formats of 0.3.0](stored-formats.md)
- [Layered stages, small stages and shared copies](layered-stages.md)
- [Benchmarks of a night and a working day](night-and-day-benchmarks.md)
- [What each benchmark measures](benchmark-methods.md)
- [The final measurements of 0.3.0](final-measurements.md), and [earlier ones](earlier-measurements.md)

## Shortest paths

- [The search inside a cell](search-kernel.md)
- [Choosing Δ](adaptive-delta.md)
- [Balancing a plain wave](work-budget.md)
- [Reproducing F1 and F2](scale-failures.md)
- [Storing a plain wave](plain-results.md)
- [Pruning small-world graphs](landmark-pruning.md)
- [Restricting a power-law graph to a batch](batch-restriction.md)
- [Sources as lanes on power-law graphs](source-lanes.md)
- [Frames and supersteps of a plain run](plain-frames.md)
- [A sliding window of sources](source-window.md)

## The index

- [Running sources through the index](cell-index.md)
- [Contracting one cell](index-contraction.md)
- [Contracting a region as sets of bits](region-sets.md)
- [What a refresh still costs](cost-of-a-refresh.md)
- [A refresh's derivation on small machines](refresh-routing.md)
- [Customizing a cell](customization.md)
- [Searching the index's core](core-search.md)
- [More levels for the index](index-levels.md)
- [Building the index as tasks](index-stages.md)
- [The upper levels of a refresh as one stage](group-dataflow.md)
- [Open groups](open-groups.md)
- [Copying the top graph along trees](top-broadcast.md)
- [Searching the top graph only for the affected sources](affected-sources.md)
- [Pruning after a small change](pruning-updates.md)
- [One JVM in a hundred boxed its vectors](vector-boxing.md)
- [Rows of 256 sources](wide-rows.md)
- [16-bit lanes, and wide rows everywhere](short-lanes.md)
- [Passing distances between the levels of the index](distance-rows.md)
- [Moving cells from slow machines: tried and removed](cell-balancing.md)
- [Exact sums of doubles](exact-sums.md)
- [The index's queries on exact sums](exact-sweep.md)
- [Ties and exact weights in the contraction](index-ties.md)
- [Uniform regions: `raster`](uniform-regions.md)
- [Components of weight zero](zero-components.md)
- [Pruning edges before the contraction](exact-pruning.md)
- [Partitioning graphs with many long edges](long-arcs.md)
- [Searching a large core with sources as lanes](row-search.md)
- [One search planner](search-planner.md)
- [One multi-source search](multi-source-search.md)
- [Supersteps of lanes on uneven machines](lane-supersteps.md)
- [Rows in groups: the plain search at full size](row-groups.md)
- [Two views of a cell, and what relies on the weight order](cell-views.md)
- [The depot run as tasks over a dataflow](depot-dataflow.md)
- [Its critical path](critical-path.md)
- [Its tail on 400 machines](dataflow-tail.md)
- [Heartbeats, and timeouts that follow the load](heartbeats.md)
- [Reusing a base's sweeps](sweep-reuse.md)
- [What-ifs under load](what-if-load.md)
- [A what-if outside its run](what-if-requests.md)
- [A what-if as differences from its base's result](result-differences.md)
- [The stored level, and the table of a run](stored-level.md)
- [Entry arcs](entry-arcs.md)
- [Warming up the sweeps](sweep-warm-up.md)

## Spanning trees and verification

- [Borůvka: where the edges are decided](boruvka.md)
- [The first tree on a cluster](first-tree.md)
- [The tree of a graph without locality](filter-boruvka.md)
- [The tree from unsorted cells](unsorted-forest.md)
- [Certificate checks](certificate-checks.md)

## Cluster

- [Transport: barrier, flow control and failure detection](transport.md)
- [The catalog: fencing, tombstones and placements](catalog.md)
- [Ids that a forgotten commit cannot share](unique-ids.md)
- [Scheduling steps](scheduling.md)
- [Task stages](task-stages.md)
- [The tail of the cells' stage](early-stealing.md)
- [Priorities, memory shares and the disk estimate](priorities-and-memory.md)
- [Failure detection and routing around faults](failure-detection.md)
- [Half-broken machines](half-broken-machines.md)
- [Slow links on busy processors](slow-links.md)
- [Inventories and repair](repair.md)
- [Voters that restart with old or empty disks](voter-rejoin.md)
- [A node's start and its first job](node-warm-up.md)
- [A thousand nodes](thousand-nodes.md)
- [Finishing a load on 400 machines](large-cluster-timeouts.md)
- [Timeouts that follow delays and uncommitted work; touching the heap](scheduling-delay.md)
- [Runs on separate machines](separate-machines.md)
- [Recovery that does not guess, and a rebuild that makes a new cluster](recovery-confirmation.md)
- [Forks: a node joins no history that lacks its commits](catalog-forks.md)
- [Voters that count, large catalogs and the last resort](voter-redundancy.md)
- [Job details outside the catalog](job-details.md)
- [Placement groups](placement-groups.md)
- [Uploads as leased artifacts](leased-uploads.md)
- [Uploads as columns of numbers](encoded-uploads.md)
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
- [Routes as data: many routes, sums, flows and differences](bulk-routes.md)
- [Bounding routes by bytes, and sharing their rounds](bounded-routes.md)
- [Exports and subset queries](exports.md)
- [Tables: sweeping only what the targets depend on](restricted-sweep.md)
- [Tables and exports on one scatter-gather executor](scatter-gather.md)
- [Reads of hundreds of nodes](read-relays.md)
- [Distances and routes without sweeping whole cells](point-reads.md)
- [Reads from the target's side](target-labels.md)
- [The nearest source of every vertex](nearest-sources.md)
- [Attributes, coordinates and snapping](attributes-and-coordinates.md)
- [Inbound runs](inbound-runs.md)
- [A forest over terminals](terminal-forests.md)
- [Resolving vertex ids](vertex-resolution.md)
- [Named tokens](tokens.md)
- [Job traces](job-traces.md)
- [Exports that other tools read correctly](export-encodings.md)
- [Output files and Python tables](client-files.md)
- [Bounding what requests take from a node](request-limits.md)
- [Backups](backups.md)
- [Quotas and the audit log](audit-log.md)
- [Every feature through every interface](feature-widths.md)

## Bugs

[`bugs/`](bugs) has one file per bug. See also [the open bugs and their tests](open-bugs.md), and [what the fixes cost](cost-of-the-fixes.md).
