# One old volume beside two absent voters lost a load

**Symptom.** A to C commit a load and a search while D and E are down. All stop, C's volume is rolled back, and C, D and E start a minute before A and B.
The snapshot was gone, the search's id named another job, and once A and B were back every request failed with `DATA_LOST`.

**Cause.** Three logs recovered by themselves after 10 s. A volume snapshot keeps the file times by which copies were recognized.

**Fix.** Three restarted voters wait for a fourth log, or for an operator; see [the design](../recovery-confirmation.md).

**Test.** `OldDiskTest`, on five processes: with the late voters nothing is lost, and after a confirmation their logs are retained and reported, and their files kept.
With the check for a confirmation removed, the three elect a leader, and the common setup of both tests fails.

**Cost.** A restart on top of two lost machines needs an operator.
