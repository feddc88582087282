# A repeated reindex key returned another job

- **Found by:** the independent tester of the catalog.
- **How it showed:** During another build, a used key returned that build. A key that had returned an unfinished build started a new one
  when repeated, and after the snapshot's deletion a key got `NOT_FOUND`.
- **Cause:** The unfinished build was returned before the key was looked up, and no key was stored for it.
- **Fix:** The key is looked up first, and `join_build` binds it to the build that it returns. The digest includes a stated priority.
- **Test:** `RepeatedRequestTest.keyOfReindexKeepsItsBuild`; `CatalogTest.keepsAKeyBoundToTheBuildThatItJoined`.
- **Cost and limits:** A key that joined a build is kept for 7 days, not as long as the job.
