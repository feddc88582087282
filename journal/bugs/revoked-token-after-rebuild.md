# A rebuild brought back revoked tokens, and a second one repeated job ids

**Found by** the developer of `cluster rebuild`, who listed the tokens as a limit; the job ids by reading the code.

**Symptom.** A token that was revoked while the last surviving voter was down worked again after the rebuild. Two rebuilds from the same log gave two jobs one id.

**Cause.** The surviving log knew neither the revocation nor the first rebuild.

**Fix.** A rebuild that may lack commits revokes every named token, and logs their names and roles. Nothing that survives can tell which ones are still valid. Job numbers continue from the clock's milliseconds, if that is more than a million higher.
Both happen before the new generation's first snapshot, so no log entry changes its effect.

**Tests.** `VoterLossTest.refusesARevokedTokenAfterARebuildFromAnOlderLog`, and `CatalogTest.repeatsNoJobIdAfterASecondRebuildFromTheSameLog`.

**Cost.** After such a rebuild every user needs a new token, created with `--inherit`, and job ids have 13 digits.
