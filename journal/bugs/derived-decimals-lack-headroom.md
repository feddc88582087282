# An update kept fixed point where a load would choose doubles

- **Found by** a model tester, from reading the code.
- **Symptom.** A decimal of 16 digits stayed in fixed point among 2,000 edges, so a path over many such weights could overflow.
- **Cause.** `FormatSelector.keepsFormat` trusted a table in the format of its base, whose headroom was checked only for its own rows.
- **Fix.** It checks decimals against all edges.
- **Test.** `SnapshotDeriverTest.requiresTheHeadroomOfAllEdgesForANewDecimal`.
