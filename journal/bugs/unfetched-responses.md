# Unfetched responses ended nodes

**Found by** the developer who checked the fix for [concurrent depot runs](concurrent-depot-runs.md).

**Symptom.** On five nodes of 256 MiB and two threads, three runs of 500 depots on `float-21` beside a CSV and a Parquet export ended nodes within a minute.

**Cause.** A node announces a response above 128 KiB, and keeps it until the caller fetches it or 60 s pass. A caller ignored the announcement if the call had ended.
Beside the runs, export pieces are late and go to a second holder, and the slower call is cancelled. Its piece then stayed in the heap for a minute, outside every reservation.
In five heap dumps, `RpcServer.readyResponses` held 78 to 168 MiB, and the wave's shared values at most 13 MiB.

**Fix.** The caller sends the new message `DISCARD` if the announced call has ended, or fails later. That covers every method, and timeouts as well as cancellations.

| Build | The case above |
|---|---|
| Before | A node exits in 3 of 3 runs |
| With the wave's share withheld from reads | A node exits in 3 of 3 runs |
| With `DISCARD` | 5 of 5 runs complete, each job in one attempt and without an `OutOfMemoryError`. So does one run in 192 MiB |

The exports were stopped when the jobs ended, after 2.4 to 5 GiB each.

**What failed.** The first suspect was that a node does not withhold a wave's rows from its pool. Lowering the limit by two thirds of the wave's share, while a read held a reservation,
changed nothing: unfetched responses took 117 to 162 MiB in eight dumps. That change was dropped, with its expected failure `TaskStageTest.withholdsTheShareOfATaskStageFromReads`.
The rows are still not reserved, but no known case fails for that reason.

**Test.** `NettyEndpointTest.freesTheLargeResponseOfACancelledCall` fails without the fix.

**Cost.** One message of 14 bytes per discarded response. It is part of protocol version 3, which no release has used yet.

**A dead caller** sends no `DISCARD`, so a node also drops a response within 250 ms once the call's connection has closed. The same test covers that.

**Limits.** A cancelled call's handler still runs to its end.

**Review of the dropped test**, by a developer who did not write the change. It asserted a suspected cause, the pool's limit, which the table above refutes. The new test asserts the measured cause, so no coverage of the bug was lost.
