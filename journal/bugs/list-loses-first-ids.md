# The first ids of a list were skipped as titles

- **Found by** the independent tester of the clients.
- **Symptom.** With exit code 0, a job lacked the first depot of `,17` above `,42`, and every leading row such as `17 # Hamburg, DE`, `17 (main)` or `#N/A`. A list of removed edges lost such a row too.
- **Cause.** An empty first field always meant the header of an index. A comma in a comment became the separator. Any line with a space, or without a digit, was a title.
- **Fix.** Empty columns before the ids are no index, and a trailing comment has no separator. A line that starts with a number or a null marker is never a title.
- **Test.** `AmbiguousListLineTest.keepsTheFirstId` and `skipsNoLeadingRowAsATitle`; `ChangeSchemaTest.skipsNoRemovedEdgeAsATitle`.
- **Cost.** A title such as `2026 depots` above a list without a known header needs a `#`.
