# An update `edge_id,km,new_km` stored the old values

- **Found by** a model tester who did not write the code.
- **Symptom.** The derivation succeeded with an unchanged `km`, while `edge_id,minutes,new_minutes` was refused. Vertices with `lon,new_lon` had the same fault.
- **Cause.** Only the columns of weights were compared without their marker `new` or `updated`.
- **Fix.** An attribute update refuses a column whose name without the marker is an attribute. In vertices, such a column is a second candidate for its coordinate.
- **Test.** `TableContractTest.refusesAColumnThatMayHoldTheNewValues`.
- **Cost.** No option selects the column of an attribute, so such a file must be edited.
