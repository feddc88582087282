# Weights in two currencies were added

- **Found by** the independent tester of the clients.
- **Symptom.** A load joined `cost (€)` with `cost (£)`, and a derivation updated one with the other.
- **Cause.** Names were compared without their symbols.
- **Fix.** Two names differ if both have currency symbols and these differ. That holds between files, against the base, for `--columns`, and between a weight and its reverse. `cost` still matches either.
- **Test.** `AmbiguousInputTest.refusesWeightsInDifferentCurrencies`; `ChangeSchemaTest`, the cases of a currency.
- **Cost.** None.
