# Two messages of a load were untrue

- **Found by** the independent testers, as leads.
- **Symptom.** The note on an export's columns listed its format marker as `ignored: 'float64'`. The error for `--default-weight` in an update with reverse weights said that an empty weight means a missing arc, which is false for an undirected base.
- **Cause.** The marker is a column without a role. The error was written for loads.
- **Fix.** The note omits the marker. The error says only that a default weight does not apply.
- **Test.** `AmbiguousInputTest.loadsAnExportOfDoublesThatMostlyEqualItsMarker`; `DirectionInputTest`, the case with `default_weight`.
- **Cost.** None.
