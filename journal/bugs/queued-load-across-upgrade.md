# A queued load became another graph at an upgrade

**Found by** the independent tester of the operator's tools.

**Symptom.** A load that 0.1.0 had accepted, with a column `oneway` or `reverse_cost`, completed after the upgrade with arcs that 0.1.0 would not have stored.
From fe5e171, an id column beside `--columns` changed the edge ids, and a derivation took the columns and options of its base.

**Cause.** A job stores its request and its files, but not the rules by which they were to be read.

**Fix.** A specification now has `input_rules`. Without it, the request digest tells the two releases apart. `UpgradeValidator` fails such a job, after parsing, if its input uses a
rule that changed, and names that rule. Any other job continues, one of 0.1.0 with that release's rounded additions. No log entry changes its effect.
Where the earlier release broke its own manual, as with LZ4 pages or R's row names, the job gets the correct reading.

**Tests.** `UpgradedLoadTest`, and `UnrecordedSchemaTest.derivesAsTheAcceptingReleaseOrFails`.

**Cost.** Some jobs fail although both readings agree: a skipped row whose endpoints occur elsewhere, a Parquet file of 0.1.0 whose last column is the edge id,
or a change file with a column name that only its base gives a role.

**Rejected.** Keeping the old parsers, which would keep their misreads. Failing every unfinished load, which breaks the promise that jobs continue.
