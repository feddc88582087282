# The snapped form of a Polars table could not be printed

- **Found by** a model tester who did not write the code.
- **Symptom.** Printing or filtering the result raised `NotImplementedError: string_view`.
- **Cause.** Polars exports strings as Arrow views, which pandas' `ArrowDtype` does not support.
- **Fix.** `convert_to_pandas` casts views at any depth: also in categories, lists, arrays and structs. NumPy scalars are valid arguments of every request, and a path as `points` or records as `pairs` get `InvalidInputError`.
- **Test.** `test_places.py::test_result_for_a_polars_table_can_be_printed_and_filtered`.
