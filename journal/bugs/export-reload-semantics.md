# A loaded export behaved unlike its snapshot

- **Found by** the independent tester of the input.
- **Symptom.** An update with an empty weight removed the edge, if the export had an isolated vertex.
- **Cause.** Its empty `reverse_weight` column made it a base with a weight per arc.
- **Fix.** The schema of an export without any reverse arc has no such role.
- **Test.** `ChangeSchemaTest`, the case "missing weight on a loaded export with an isolated vertex".
- **Cost.** None. Left, with the expected failure `refusesTheMarkOfOsm2poUnderTheHeaderOfAnExport`: a user's file with an export's header passes osm2po's mark. No fix is possible: the export of an edge with the weights 0.01 and 1000000, loaded with `--columns reverse_weight=NAME`,
  is `1,1,2,0.01,1000000` under that header, the bytes of the test's file. Removing the exemption was tried; it refuses that file, and so that export.
