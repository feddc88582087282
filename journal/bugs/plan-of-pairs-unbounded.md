# Three costs of exports of pairs had no bound

**Found by** a reading of the code; none was reproduced on a cluster.

| Cause | Fix | Test |
|---|---|---|
| With `--base` or `--max-distance`, a plan listed the sources of each cell, and a server-side export put it into one log entry | The planner keeps a bit per source and cell. After a million listed sources, a cell gets all sources, which gives the same rows | None for the limit |
| The limit of 20 million routes was checked while they were traced | If there are more pairs than that, their distances are counted first | `BoundedRoutesTest.refusesMoreThanTwentyMillionRoutes` checks the refusal, not its time |
| `--nearest-count K` inserted each source in O(K) | A binary heap per vertex | `NearestSourcesTest` checks the ranks |
