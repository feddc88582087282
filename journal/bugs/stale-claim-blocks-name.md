# A claim that could not be deleted kept its name

**Found by** a model tester of the [commit sequence](../external-files.md), who did not write it.

**Symptom.** An export's cleanup failed, and the bucket's owner later removed its files. The next export of that name failed with "already exists with other content".

**Cause.** The claim and the draft both remained, which looks like an export that is being published.

**Fix.** A claim that cannot be deleted is released by a marker, which names that version of its file. The next export claims a key with a generation number, and then checks that no other draft holds the name, as nested
exports do. A later cleanup deletes the claim and its marker, and never the parts that it lists.

**Not chosen.** Overwriting the claim could hit the next export's, since a failed deletion may have taken effect. A conditional overwrite does not exist in a directory.

**Test.** `ExportPublisherTest.reusesANameWhoseClaimsCannotBeDeleted`.

**Cost.** A commit lists `.claims/` three more times. Without `s3:DeleteObject`, each export leaves one more empty file. If the marker cannot be written either, the name stays taken until the hourly cleanup.
