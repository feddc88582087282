# Concurrent flows waited for each other's memory

**Found by** a model tester who did not write the code.

**Symptom.** Of ten concurrent requests with 60 MiB of demands each, three or four failed with `BUSY` after 12 s or more.

**Cause.** Each request held its reservation while it waited for more. A holder also queued behind a newcomer that waited for that holder's memory.

**Fix.** In `MemoryPool`, a holder that grows goes ahead of newcomers. Of two that cannot grow, the younger is refused at once, so the oldest always finishes, and the clients repeat the others.
A task of flows never waits for memory: it returns the row at which it stopped, and the request's thread waits.

**What failed.** Refusing whichever holder asks second was not built: two requests could then refuse each other in turn forever.

**Tests.** Three cases of growing holders in `MemoryPoolTest`. `BoundedRoutesTest.finishesConcurrentFlowsThatEachNeedMostOfTheMemory` runs the whole path, but 0.3.0 can pass it too.

**Cost.** A refused request uploads its table again.
