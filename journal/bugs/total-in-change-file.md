# The word total in a change file caused an internal error

- **Found by:** an independent tester, on real processes.
- **Symptom:** `IllegalArgumentException: -1` if the last row of an update or removal had a field `total`.
- **Cause:** The check for a row of totals read the endpoint columns, which these tables lack.
- **Fix:** The check reads only the columns that the table has.
- **Test:** `ChangeSchemaTest`, the cases whose names start with "total".
- **Cost:** None.
- **What failed:** Checking the ids alone refuses the ordinary list 1, 2, 3.
