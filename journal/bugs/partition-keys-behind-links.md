# Partition keys behind links were missed

- **Found by** the independent tester of the input.
- **Symptom.** A link to the file `oneway=no/a.csv` loaded as one-way. So did links `yes` and `no` to directories below any key, which was a regression.
- **Cause.** Only a file's directory was resolved, and the real path replaced the given name.
- **Fix.** The file is resolved too, and its name keeps both paths, as in `/store/env=prod/a/ via ./yes/a.csv`.
- **Test.** `test_checks_the_partition_key_of_a_linked_file`, `test_checks_the_names_of_links_to_partitions`, `test_checks_the_partition_key_between_two_links`.
- **Cost.** A link to a file is refused where the file's real path is, and messages name both paths.

The next tester found that `yes` and `no` were missed if the links had different depths, and any key if the link was below another key. The levels of both paths now count separately, and
the real path is added whenever it has a further key: `test_checks_links_at_any_depth_and_below_a_key`. At first a further value sufficed, which refused a link from `scenario=1` to `scenario=0` (`test_loads_a_link_to_another_value_of_its_key`).

## Open: links to two dates

Links `previous` and `latest` to two dated partitions load as their union. Comparing the dates in the real paths was tried in the Python client. It refuses these links, but also one link per
region to its latest date (`test_joins_links_to_the_latest_date_of_each_region`), so a nightly load would stop whenever one region is late. It was dropped, and `test_refuses_links_to_two_dates` is expected to fail.
