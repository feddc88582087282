# A replacement worker of a process pool could not transfer data

- **Found by** the independent tester of the clients.
- **Symptom.** In a `multiprocessing.Pool` with `maxtasksperchild`, every replacement worker raised `RuntimeError`. This was a regression of the fix for [threads that outlive the main one](thread-outlives-main.md).
- **Cause.** The pool forks from a daemon thread. That is the child's main thread, but keeps its mark, so the client took the process for an exiting one.
- **Fix.** A process whose main thread is alive is not exiting.
- **Test.** `test_transfers_in_a_process_that_a_daemon_thread_forked`.
- **Cost.** None.
