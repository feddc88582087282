# Failover carried a read from one exhausted heap to the next

- **Found by** model testers who did not write the code.
- **Symptom.** One read made up to four of five nodes exit.
- **Cause.** Besides the unbounded read itself: a node that ran out of memory answered `BUSY` or fell silent, and the clients repeated the read on every other node.
- **Fix.** `HeapMonitor` notices an exhausted heap, whichever thread has filled it. The node then interrupts its reads, which frees their memory, and tells their clients from its I/O thread. A client gives up with `INSUFFICIENT_CAPACITY` at the second such answer.
- **Measured** once each, with the reads still unbounded: no node exited in the cases of a hub of weight 0 and of flows on a complete graph, where one to four had. The commands ended with exit code 3 after 12 s and 9 s.
- **Rejected.** Counting the nodes that were lost under a request cannot tell this from two ordinary crashes, which a read must survive.
- **Test.** `HeapMonitorTest`, `LongReadTest.endsTheRequestWhenTheHeapIsExhausted`, `ResponseEventsTest` and `test_events.py`.
- **Cost.** Innocent reads on that node are repeated, and fail if it happens to them twice. A node that exits before it has told its client is not counted.
