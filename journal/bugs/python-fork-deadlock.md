# A fork deadlocked the Python client

**Found by** the independent tester of the clients.

**Symptom.** With threads that used the client, a forked child hung in tqdm after 60 to 786 forks, and then so did the parent.

**Cause.** Every progress bar, even a hidden one, took tqdm's global lock: first a lock that all processes share, then a thread lock that the child had inherited as held.

**Fix.** `ProgressBar` has its own thread lock and set of open bars, which a child replaces, and no monitor thread.

**Test.** `test_forks_while_another_thread_holds_the_lock_of_bars` holds the locks during the fork.

**Cost.** The client's bars are no longer stacked below a program's own tqdm bars.
