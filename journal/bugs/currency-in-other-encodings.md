# Currency symbols were not compared in Windows-1252

- **Found by** the independent tester of the fix for currency symbols.
- **Symptom.** `cost (€)` and `cost (£)` load as one unit from files in that encoding.
- **Cause.** Both symbols decoded to the replacement character.
- **Fix.** An invalid byte that is a currency symbol in Windows-1252 decodes to that character and the symbol. Decoding the whole line in that encoding would have changed the names that stored snapshots record, and accepted ids in any encoding.
- **Test.** `AmbiguousInputTest.refusesDifferentCurrenciesInWindows1252`.
- **Cost.** None.
