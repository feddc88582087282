# A tree over terminals weighed more than twice its lower bound

- **Found by** a model checker who did not write the code, once. A fuzzer of tiny graphs with exact arithmetic and a brute-force optimum reproduced it.
- **Symptom.** `total_weight` was 5e-324 and `lower_bound` 0, or 2.5e-323 and 1e-323, in every client. In 1,840 trees, no tree or total was wrong, and no bound exceeded the optimum.
- **Cause.** The exact bound is half of a sum. Half of a subnormal double may lie between two doubles, and the summary rounded it to the even one. Python, the first suspect, only parsed that.
- **Fix.** The summary rounds the bound up to a multiple of 2^-1074. The optimum is such a multiple, so it remains a lower bound. Stored results are unchanged.
- **Not changed.** Python's `lower_bound` is a `float` also for integers and decimals, since a `Decimal` would break arithmetic with floats. The manual states that rounding.
- **Test.** `test_bounds_a_tree_by_at_least_half_its_weight`.
