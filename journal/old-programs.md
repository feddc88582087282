# Deleting the support for old programs

**Problem.** About 650 lines served only programs of earlier releases, not their data. Two of those classes made every change of the
parser emulate two older parsers. Incompatible builds also reported the same version, `0.1.0-SNAPSHOT`.

| Deleted | What it did | Now |
|---|---|---|
| `UpgradeGuard`, `PreviousReleaseProbe` | Spoke the old handshakes, to refuse a start beside an old node | The upgrade is a documented full stop. The protocol version keeps releases apart, and the version of `node.json` keeps an old release out of a converted directory |
| `UpgradeValidator`, the comparisons in `InputRules` | Failed an unfinished load only if the old rules could give another graph | Every unfinished load of other rules fails with "submit it again" |
| `PlanCells`, `WeightLength.changesCuts` | Refused the pieces of a download that 0.1.0 had planned | Exports must end before the upgrade |
| The second plan of a snapshot's export | Omitted isolated vertices for clients that did not know `edges_only` | One default for all routes |

**Rejected: the readers of the first catalog format in a `legacy` package.** `CatalogSnapshotV1` and `PlacementsV1` replay entries against
the catalog's tables. In another package, the compiler reported 32 uses of members that would have to be public, among them most methods that change
the artifact table. They stay in `control.catalog`.

## The third archive

`released-cluster-13cda3d7.tar.xz` was written before any format changed. The coming searches replace their writers, so it has a result of each
method. Two attempts failed:

- The jobs that should stay unfinished completed, because that release leaves a paused node out sooner than five sequential submissions take on a busy host. They are now
  submitted together, at a low priority.
- The first shapes selected neither sources as lanes (3,662 of 7,500 edges were cut, just under half) nor a large core (150 long edges on a grid of 2,500
  vertices). 14,000 random edges on 2,400 vertices, and 700 long edges on 4,096, do.

## Cost of the reshaping

Job types, the search planner, the cell views and the fixes of recovery, clocks and disks together, at commit a1fc6526:
`bin/benchmark --scale 24 --seed 4177 --nodes 8 --memory-per-node 10g --jobs depots,mst --repeats 7 --oracle-sources 2`, three alternating
runs on an otherwise idle 32-core AMD EPYC, with checked answers. Times are in seconds.

| Step | 13cda3d7 | a1fc6526 |
|---|---|---|
| Load | 14.7, 12.2, 11.9 | 12.8, 11.8, 12.4 |
| Index | 13.9, 12.2, 12.2 | 12.4, 12.1, 12.6 |
| First run of 500 depots | 1.87, 1.53, 1.56 | 1.48, 1.49, 1.78 |
| Median of seven runs | 0.89, 0.90, 0.87 | 0.78, 0.87, 0.86 |
| Tree, median of seven | 0.36, 0.30, 0.31 | 0.29, 0.29, 0.29 |

Nothing is slower. The differences are too small to call gains.
