# Python transfers failed in a thread that the script did not join

- **Found by** the independent tester of the clients.
- **Symptom.** Loads and downloads raised `cannot schedule new futures after interpreter shutdown`.
- **Cause.** `ThreadPoolExecutor` refuses tasks once the main thread has ended.
- **Fix.** `ThreadPool` starts plain threads. The pool of `multiprocessing` was rejected, since it needs `/dev/shm`.
- **Test.** `test_transfers_after_the_main_thread_has_ended`.
- **Cost.** None.

An independent tester found that daemon threads with endless downloads then kept the process from exiting. The pool refuses their tasks once no other thread keeps the process alive:
`test_exits_while_daemon_threads_transfer`. Refusing them from the end of the main thread on stopped the handlers of a service, as another tester found:
`test_transfers_in_a_daemon_of_a_service_that_outlives_the_main_thread`.
