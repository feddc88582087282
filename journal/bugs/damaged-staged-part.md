# A resumed server-side export published a damaged part

**Found by** an independent tester, from the code, and reproduced by a developer.

**Symptom.** The node was killed during an export, and a staged part was truncated or had a bit flipped. The repeated command succeeded, and published that part with `_SUCCESS`.

**Cause.** `ExportDirectory.writePart` kept any file that existed, and the manifest took its size from that file.

**Fix.** The name of an empty file records each staged part's CRC-32C. A part that does not match it on the device is written again. These files need no sync, since a missing one only causes a rewrite.

**Test.** `ExportDirectoryTest.writesADamagedStagedPartAgain`.

**Cost.** One more inode per part until the export is published. A resumed export reads its staged parts, and writes those of fe5e171 again.

**Limit.** A part is not read again within one run, or after the export is published.
