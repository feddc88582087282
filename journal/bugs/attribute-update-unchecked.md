# Attribute updates skipped the checks of units and decimal marks

- **Found by** a model tester who did not write the code.
- **Symptom.** A misspelled column was ignored without a note, 1.251 was stored for 1251, and dollars were added to euros.
- **Cause.** `ValueTable` read these files itself. Added edges lacked the same checks for their attributes.
- **Fix.** `ChangeReader` reads them, and `ChangeValidator.validateAttributes` compares the currency, durations and decimal marks with the base. An id may have each attribute once, and a removed row matches no update.
- **Test.** `TableContractTest`, `SnapshotColumnsTest.refusesAttributesOfAnotherCurrencyOrDecimalMark`, `test_table_contract.py`.
- **Cost.** `InputSchema` has a new optional field for the attributes that were durations. A snapshot of 0.3.0 lacks it, so its attributes take numbers and no durations.
