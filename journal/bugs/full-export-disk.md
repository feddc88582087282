# A full export disk was reported as a defect

**Found by** an independent tester of the core.

**Symptom.** A server-side export failed with `INTERNAL`, even in a new request after the space was free again.

**Cause.** Every failed write had that code, and the failure of a run waited for the next request.

**Fix.** The code is `INSUFFICIENT_CAPACITY`, and a request with `"start": true` replaces such a run [once](export-start-hides-full-disk.md).

**Test.** `ExportDirectoryTest.reportsAFullDiskAsInsufficientCapacity` covers the code only.

The error was at first recognized [only in English](localized-full-disk.md).
