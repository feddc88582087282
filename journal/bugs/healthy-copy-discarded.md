# A read discarded a healthy copy that had just been written

**Found by** a developer who searched the scrubbers for races like [that of the voters](scrubber-errors.md).

**Symptom.** An acknowledged, intact copy was renamed to `*.damaged`, and left two until its repair. With four threads that read each blob before and during its write, one store lost 97 of 200.
It was not seen on separate processes.

**Cause.** A read found the file missing or damaged, a write then replaced it, and the read unlisted what was there by then.

**Fix.** A failed read of a listed copy is repeated while writes of that blob wait. Only that repetition unlists it.

**Tests.** `DeviceFaultTest.lateReadFailureKeepsTheRepairedCopy` and `readsOfAMissingCopyDoNotDiscardItsWrite`.

**Cost.** A damaged range is read twice.
