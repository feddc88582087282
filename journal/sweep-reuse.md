# Reusing a base's sweeps

**Problem.** A what-if changes a few cells, but its depot run swept all of them. A prototype found equal inputs for 90 to 99% of the pairs of source and cell, but advised against reuse,
because the cells were 38% of a run. On a Xeon, and with less to store, they were 69% of the samples.

## First design: each cell compares its rows

A node cached each cell's last rows and results with the blob of its program, and swept only the sources whose rows differed. That saved about a third: in
[the series of the stored level](stored-level.md#measurements), what-ifs took 6.6 to 9.2 CPU seconds once compiled, and the base's warm run 11 to 12.

Groups were left out, since their cost is in decoding and encoding rows. At full size that was the larger part: 8,895 of 9,315 cells were reused whole, after 125 core-seconds of groups' sweeps and 9 GB of rows had shown it.

## Second design: rows as differences from a baseline

| Option | Outcome |
|---|---|
| A digest of each source's rows | Not built. It needs no cached rows, but trusts a hash |
| Differences from the base's run, which the plan names | Not built. After a lost entry, a restart or without such a run, nothing is reused until someone runs the base again |
| Sweep the old and the new inputs side by side | Not built. It needs the base's index, and doubles the changed groups |
| **The producer of a block keeps a baseline of each member's rows, named by the stage that computed it** | Chosen |

A value is the baseline's name and the rows of the sources that differ from it. A name stands for exact content, so a consumer remembers only, per source, the name for which it has a result.
If it lacks one, it asks again for the baseline itself. Producers and consumers need not agree on anything: a mismatch costs one sweep of that group or cell, which then knows the new name, and the levels below keep theirs.
Rows are differences per column, so columns are compared and selected without decoding. Upward searches depend only on a blob and a source, and are cached too.

A baseline is replaced after three runs in a row that changed most of its sources, so a scattered what-if does not displace it.
**A second run on the same index reuses nothing**, since it is a check or a benchmark. A repeated run on a *derived* snapshot does reuse its base's sweeps again.

| Core-seconds per local what-if, `transport-24` | Before | After |
|---|---|---|
| Sweeps of the first level, if no other group is affected | 0.50 | 0.08 |
| Upward searches | 0.35 | 0.1 |

Those are from job traces and samples on a busy Xeon, with five nodes. About half of the what-ifs changed the distances of a few sources in nearly every cell.
One or two sources took the scalar sweep, 3.8 of the 14 core-seconds of eleven such runs; they now take a row of one vector.

Exact sums are compared word by word. A refresh shares no program and gains nothing; it pays for the entries' memory and one more copy of its rows.

## Not built

Many changed sources are only shifted by a constant, as behind a closure near the depot. Their summaries could be shifted too, but the requirement is reuse of equal inputs, and the hubs' mirrors shift differently.
