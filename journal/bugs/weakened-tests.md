# Four tests had been deleted or weakened

The independent check's review of the tests found them.

| Lost | Now |
|---|---|
| `BUSY` when the memory for exports is used up | `ReadResourcesTest` |
| `slow_node` for one late node, and for none if all are late | `LeaderViewTest.reportsOneLateNodeButNotALateCluster`. It does not pin the count of 12 late probes |
| Both searches for every seed of `WaveSearchTest` | Restored |
| The refusal of a wave that cannot fit its budget | The refusal itself was lost when waves became tasks. Such a wave is now [made narrower](wave-width-ignores-memory.md) |
