# The table of vertices ignored --keep-totals

- **Found by** a model tester who did not write the code.
- **Symptom.** "Relais Total" could get no coordinates, and `snap` accepted a row `Total`.
- **Cause.** The resolver of points started from the default options.
- **Fix.** Every table gets the options of its command.
- **Test.** `TableContractTest` (total).
