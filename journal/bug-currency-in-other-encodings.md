# Currency symbols are not compared in Windows-1252

- **Found by** the independent tester of the fix for currency symbols.
- **Symptom.** `cost (€)` and `cost (£)` load as one unit from files in that encoding.
- **Likely cause.** The symbols do not survive decoding as UTF-8.
- **Open.** No fix has been tried. `AmbiguousInputTest.refusesDifferentCurrenciesInWindows1252` is expected to fail.
