# The fixes for hung disks added five threads to every node

**Found by** `NodeScalingCommandTest`: 35 idle threads, where 1,000 nodes on one host leave 32.

**Cause.** Two more loops of the scrubber, one for `node.json`, a pool for `DiskSpace` and the JDK's timer each had a platform thread.

**Fix.** The scrubber lists its files in its pauses, and its watchdog is a virtual thread. The collector's loop checks `node.json`, and the probes of a disk share one pool.
A reserve that has its size measures nothing, and the loop that announces a leader is a virtual thread.

**Cost.** None.
