# A list skipped an invalid first id as a title

- **Found by** a developer who ran variants of a list.
- **Symptom.** Below the header `osmid`, a first row such as `inf` or `node 5` was dropped, and the job ran from the other depots. In any later row it was refused.
- **Cause.** Only a few names made a line a header. Any other words above the first number were titles.
- **Fix.** Rows start below a name of vertices such as `osmid` or `nearest_node`, so the job is refused for its unknown source.
- **Test.** `AmbiguousListLineTest.keepsAnInvalidFirstIdBelowANameOfVertices`.
- **Cost.** A second header line, such as one of units, is refused there too. An underline was as well, until the independent tester of the input found that. The first fix of it also skipped `-` and `?`, as the next tester found; only an underline of the header's length is skipped.
- **Open.** Below an unknown name, `warehouse`, `unknown`, `42` has the bytes of a title, a header and one id, which the manual says is read. `AmbiguousInputTest.keepsAnInvalidFirstIdBelowAnUnknownHeader` is expected to fail.
