# A failed server-side export was listed as running

**Found by** a tester, as a lead, and reproduced by a developer with a file size limit on five nodes.

**Symptom.** The export failed with 10 of 20 parts, and the list showed it as `running`, which would have lasted for a minute.

**Cause.** A failure backdated the staging directory, and the parts that other nodes were still writing made it recent again.

**Fix.** A failure sets the modification time of `_origin.json` instead. A run resets it when it starts, and with each part that it completes.

**Test.** `ExportDirectoryTest.listsFailedExportAsInterruptedAfterLatePart`.

**Cost.** One change of a file's time per part.
