# The documented steps after a rebuild gave a user the data of an earlier one

**Found by** the second independent tester of the operator's tools.

**Symptom.** After a rebuild from a minority and `token create ada --inherit`, the second user named ada could delete a job of the first.

**Cause.** The rebuild revoked the token like any other, and `--inherit` takes the data of all revoked tokens of the name.

**Fix.** `TokenTable` keeps the tokens that a rebuild revoked. The first new token of such a name, if created with `--inherit`, owns exactly what that token did, exports included.

**Test.** `TokenTableTest.replacementAfterARebuildInheritsOnlyFromTheLastUser`.

**Cost.** Two optional fields in the catalog's snapshot. They are absent from released ones, so no released log entry changes its effect.
