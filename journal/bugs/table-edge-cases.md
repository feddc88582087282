# Eight small defects of demands, change files, snap and the order of rows

- **Found by** a model tester who did not write the code.
- **Symptom.** An inbound `origin,destination` was routed backwards. `# tons,customer,warehouse` was read by position. `edge_id,minutes,weight` kept the old minutes, and `id,road_id` removed the edges in `id`. `snap` dropped a column `Vertex`, and wrote `'=A1`, which `sssp` refused. Two demands of 1e308 gave NaN. Pairs were not in the documented order.
- **Cause.** Each reader had its own subset of the rules for names, and none knew the direction of the run.
- **Fix.** Names of travel are refused in an inbound run, since following them would silently change what a program of 0.3.0 gets. Comments are compared with the names of the table's kind. A change table with two candidates is refused. `snap` replaces only its own two columns, and tables read its output without the apostrophe. The sum of all demands must be finite. The order of rows is promised to stay, so the manual now states it.
- **Test.** `TableContractTest`, `PairListTest`, `PointTableTest`.
- **Cost.** Demands whose sum exceeds the largest double are refused even if no single flow would.
