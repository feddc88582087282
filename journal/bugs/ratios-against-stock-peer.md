# The README compared with a slow build of the peer

- **Found by** a model that measured the peers beside 68553c8.
- **Symptom.** The README claimed 530 to 820 times GAPBS, and its range of shapes left out the random graph.
- **Cause.** Stock GAPBS ran without huge pages and on shuffled ids, while our nodes use huge pages and renumber the ids. With both, and one search per core, it is three times as fast.
- **Fix.** The README gives the ratios against the fastest peers, and the shape on which deltaspan loses. `docs/performance.md` has the runs. Nothing was measured again, and no test applies.
