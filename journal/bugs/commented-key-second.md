# An update below `# km,osmid` changed another edge

- **Found by** the independent tester of the clients.
- **Symptom.** The row `2,901` was read as `edge_id,weight`, so edge 2 got the weight 901.
- **Cause.** Only a comment's first name was compared with the columns that the base's load ignored.
- **Fix.** Every name is compared. Names between other separators than spaces are also a header if the first is a weight's.
- **Test.** `ChangeSchemaTest.refusesAnUpdateBelowACommentedHeaderWithoutEdgeIds`.
- **Cost.** Prose of that form, such as `# cost, Monday`, is refused. See also [the opposite error](comment-as-ignored-key.md).
