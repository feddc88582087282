# A node overwrote new credentials that it could not read

- **Found by** a review of the code.
- **Symptom.** If root replaced `credentials.json` with a file that the node's user could not yet read, the node wrote the old secrets back within 4 s.
- **Cause.** `CredentialsScrubber` took every failed read for damage.
- **Fix.** It replaces an unreadable file only if its inode and modification time are those of the last read. Otherwise it logs a warning.
- **Test.** `CredentialsScrubberTest.keepsAReplacementThatItCannotRead` and `repairsAnUnreadableFileThatHasNotChanged`.
- **Cost.** A file whose attributes cannot be read is not repaired until it is removed.
