# A load from S3 could miss a prefix, or a table's log

- **Found by** a review of the code, and reproduced by a developer.
- **Symptom.** An empty object `times` hid the prefix `times/`, so a derivation changed nothing. If the listing of a table's root was refused, one partition of a Delta table loaded.
- **Cause.** `ImportedObjects` preferred any object to the prefix, and `PartFiles` takes an unreadable directory for an empty one.
- **Fix.** An empty object yields to a prefix with files, and a refused listing inside an import location fails the load. Below a prefix, an object with rows whose name is a prefix too is refused; MinIO cannot store that case, so it has no test.
- **Test.** `ImportedObjectsTest.readsThePrefixBehindAnEmptyObjectOfItsName` and `refusesAPrefixWhoseTableLogCannotBeListed`.
- **Cost.** The nodes must be allowed to list all of `--import-dir`. Local directories above an input still count as empty if they are unreadable, which is ordinary there.
