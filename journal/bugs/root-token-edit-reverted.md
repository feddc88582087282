# A node undid the replacement of the root token

**Found by** a model tester who did not write the code.

**Symptom.** A new token that shared its start with the old one was written back to the old one within seconds. With any new token, the manual's rolling restart stopped at a 401, since the nodes disagreed.

**Cause.** `CredentialsScrubber` guessed from the resemblance of the values whether a change was damage. A node read the token only at its start.

**Fix.** A valid file with a new inode or modification time is an edit, and any other change is damage. A node uses an edited root token within 2 s, so the replacement needs no restart.

**Tests.** `CredentialsScrubberTest.keepsAndUsesAnEditThatResemblesTheOldValue`, `SecretReplacementTest.replacesTheRootTokenBeforeAndAfterARestart`.
`repairsAFlippedBitAnywhereAndAMissingFile` flipped bits by a write that changed the modification time, as no disk does. It now keeps that time for the bits of the token and the secret.

**What failed.** The first version took every readable new file for an edit, and the test kept the time at all offsets. A tester who did not write it showed that a damaged key then stayed.
An edit must now leave the id, the certificate and the key consistent.
