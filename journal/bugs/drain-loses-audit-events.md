# Removing machines lost audit events

**Found by** a model tester who did not write the code.

**Symptom.** Three neighboring machines were drained and stopped in turn, each after `redundancy is full`. An event that the first had served was gone.

**Cause.** Each node repaired its events on a timer of its own, once a minute. Neither a drain nor the status knew about them.

**Fix.** The leader's `AuditCopies` sends every healthy node the list of nodes that may store events, whenever it changes and once a minute. The call returns when
that node's events are on their replica nodes. A drain ends, and redundancy is full, only when all calls for the current list have returned. The nodes' timers are deleted.

The same change fixes three more mistakes: the copies ignored zones; a draining node counted itself as a copy of a new event; and a node did not copy to another node of its own machine.

**What failed.** A tester who did not write the fix broke its first version twice. All holders now sent at once, so each drain multiplied an event's lines, and the limit of size dropped 46% of a log of 24 MiB:
a node now omits the entries that it has (`storesAnEventOnceAlthoughAllItsHoldersSendIt`). One unreadable `audit.jsonl` blocked every drain: it now counts as damaged lines, and the next node of the ring
stands in for one that cannot store (`passesOverANodeThatCanNeitherReadNorWriteItsFile`).

**Not chosen.** Adding the pending nodes to `under_replicated_count` would fire the alert on lost redundancy for a count that is not one of parts.

**Tests.** `GroupMoveTest.finishesADrainOnlyAfterTheAuditEventsAreCopied`, `AuditLogTest.hasCopiedTheEventsOfDrainingMachinesWhenTheRepairReturns` and `storesTheCopiesOfAnEventInDistinctZones`.

**Cost.** One call per node after each change of the nodes, and once a minute. The status has a new field, `pending_audit_count`. Without a leader, a restarted node's new events have one copy.
