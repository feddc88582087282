# Python changed weights of mixed types

**Found by** the independent testers of the clients. The weight 90 beside a `timedelta` loaded as 0.00009, `numpy.float16(2.5)` beside 1 as 2, and `False` beside
1.5 as 0. `pandas.Timedelta` lost its nanoseconds, and a DuckDB interval was accepted beside plain numbers.

**Cause.** `pyarrow.array` infers one type for a list of objects, and casts the other values to it without an error. Intervals were written as text, so
the nodes saw no duration.

**Fix.** `objects.py` looks at the types first. Durations, numbers and booleans do not mix, and such a column is refused if it gets a role. Numbers of several
widths are sent as their shortest text, and durations as nanoseconds. Intervals become durations. A month may appear only in a late batch, so the temporary
file is then written again with that column marked as unusable.

**Tests.** `test_exact_input.py`. **Cost.** One more pass over each column of objects. An interval above 292 years is refused.
