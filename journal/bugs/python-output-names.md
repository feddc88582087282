# Python's output names differed from the command line's

**Found by** the independent tester of the clients.

**Symptom.** `export_file("-")` created a file named `-`, and `file_format="csv"` wrote plain CSV to `out.csv.gz`.

**Cause.** There was no case for `-`, and the name was checked only without `file_format`.

**Fix.** `outputs.py` applies both rules of the command line.

**Test.** `test_writes_dash_to_standard_output` and `test_refuses_misleading_name_despite_file_format`.

**Cost.** Both behaviors change for existing scripts.
