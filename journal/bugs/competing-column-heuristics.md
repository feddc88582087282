# The tests for a competing column missed some, and refused ordinary files

- **Found by** a model tester who did not write the code.
- **Symptom.** Pairs below `# store,warehouse,pallets` were read by position, and `nearest_node` was ignored if its first value was `unknown`. Vertices beside `node_type` or `is_junction`, pairs beside `flat` or `salon`, and removals beside an empty first `highway` were refused, although 0.3.0 read them.
- **Cause.** Only the first value of a column was tested, names matched by any substring, and a comment counted only if it had a known name.
- **Fix.** The distinct values of the first 100 rows decide. Properties of a vertex and the tags of OpenStreetMap are no ids, and a short coordinate name must be a word or have its counterpart. A delimited comment above pairs must name one of the two roles.
- **Test.** `PairListTest.refusesNamesThatLeaveTheVertexColumnsOpen` and `ignoresNamesThatOnlyResembleThoseOfVertices`; `TableContractTest.ignoresAColumnThatOnlyDescribesTheRow`.
- **Cost.** Pairs below a comment such as `# Orders, May` need the roles in order with `--columns`.
