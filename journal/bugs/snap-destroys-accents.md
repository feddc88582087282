# snap replaced the accents of Windows-1252 text

- **Found by** a model tester who did not write the code.
- **Symptom.** `Müller` and `Möller` became one name.
- **Cause.** Lines are decoded lossily, which is harmless only for ignored columns.
- **Fix.** A row whose fields are copied must be UTF-8, and lists check their ids as edges do.
- **Test.** `TableContractTest` (Latin-1).
