# Python's `write_stream` lost rows after a short write

- **Found by** a model tester who did not write the code.
- **Symptom.** With `python -u` and a signal, an export into a pipe lacked rows and spliced two, with exit code 0.
- **Cause.** An unbuffered file may take a part of a write, and all three writers ignored the count.
- **Fix.** They share `write_fully`, which also refuses a non-blocking file that is full.
- **Test.** `test_command_line_parity.py::test_stream_is_whole_despite_short_writes`.
