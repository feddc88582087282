# Changes under an ignored key's name hit other edges

- **Found by** the second independent tester of the input.
- **Symptom.** A Python series named `osmid`, a commented header, or a header with a blank line below it applied the key's values as row indexes. pandas' quoted header `"0"` removed edge 0.
- **Cause.** Python replaced the series' name with `edge_id`. A header above other lines counted only if it had a known name. The test for `0` ignored quotes.
- **Fix.** Any line above the rows that has their field count and starts with an ignored column's name is the header. Python sends a series' name as a comment, so other names still work.
- **Test.** `ChangeSchemaTest`, the cases with an ignored name; `test_refuses_removals_under_the_name_of_an_ignored_key`.
- **Cost.** Such changes need `--columns edge_id=NAME` if they do hold the base's ids.
