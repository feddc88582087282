# A flag below a commented header became the weight

- **Found by** the independent tester of the clients.
- **Symptom.** With `--default-weight 1`, the rows below `# source,target,oneway` got the weights 0 and 1 and lost their reverse arcs. Below `# source,target,edge_id`, the ids became the weights.
- **Cause.** A comment without a weight's name was a header only if it had two names.
- **Fix.** A comment that names both endpoints is the header if all its names have a role. With `--default-weight`, an unknown third name is refused, since earlier releases read that column as the weight and a plain header ignores it.
- **Test.** `AmbiguousInputTest.readsACommentedHeaderWithoutAWeight` and `refusesAnUnknownThirdNameInACommentIfTheWeightIsOptional`.
- **Cost.** `# source,target,toll` with `--default-weight` needs `--columns weight=toll`.
