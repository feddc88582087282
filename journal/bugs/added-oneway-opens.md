# A weight opened a direction that the direction column of added edges had closed

- **Found by** a model tester who did not write the code.
- **Symptom.** A road that was added with `oneway=yes` to a plain directed list opened backwards after an update with reverse weights.
- **Cause.** Only the load's schema said whether a direction column closes arcs, and no row recorded it.
- **Fix.** Such a row always lists its one arc in `suspended_arcs`. In a snapshot without a direction column, a weight opens any arc of a row unless exactly one is listed. Adopting the column into the schema would have meant rewriting every cell.
- **Test.** The two cases of added one-way edges in `change-cases.txt`.
- **Cost.** One index per such row. Rows that 0.3.0 added have no record of their direction column, and behave as they did.
