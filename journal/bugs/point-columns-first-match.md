# Vertices and points took the first of several matching columns

- **Found by** a model tester who did not write the code.
- **Symptom.** With `id,osm_id,lon,lat`, every vertex got the position of another, and no note named the columns.
- **Cause.** Each role had an ordered list of names, of which the first in the header won.
- **Fix.** Two candidates are refused, `x,y,lon,lat` included. The columns are reported, also by a dry run.
- **Test.** `TableContractTest` (two candidates, `readsTheVerticesInADryRun`).
