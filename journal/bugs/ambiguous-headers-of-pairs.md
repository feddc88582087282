# Two ambiguous headers of pairs are not refused

- **Found by** a model tester of the input contract, who did not write it.
- **Symptom.** Pairs below `# store,warehouse,pallets` were read by position, and `nearest_node` was no candidate if its first value was `unknown`.
- **Tried.** A comment with as many names as the rows have fields is refused, and a column is judged by its first 100 values. That fixes the tester's files.
- **Open.** The same names between spaces look like prose, and a column can start with over 100 words. Two tests of `PairListTest` are expected to fail.
