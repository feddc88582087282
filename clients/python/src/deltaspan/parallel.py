"""A thread pool, and ordered parallel mapping with bounded memory."""

import threading
from collections import deque
from collections.abc import Callable, Generator, Iterable
from concurrent.futures import Future
from functools import partial
from typing import Any, TypeVar

T = TypeVar("T")
R = TypeVar("R")

_THREAD_NAME = "deltaspan-transfer"


def complete_future(future: Future[R], function: Callable[[], R]) -> None:
    """Set the outcome of ``function`` as that of ``future``, unless it was cancelled."""
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)


def _is_exiting() -> bool:
    """In a process that a daemon thread has forked, the main thread is marked as a daemon."""
    return not threading.main_thread().is_alive() and all(
        thread.daemon or thread.name == _THREAD_NAME or not thread.is_alive()
        for thread in threading.enumerate()
    )


class ThreadPool:
    """Unlike ``ThreadPoolExecutor``, accepts tasks after the main thread has ended."""

    def __init__(self, max_thread_count: int) -> None:
        self._max_thread_count = max_thread_count
        self._thread_count = 0
        self._tasks: deque[tuple[Future[Any], Callable[[], Any]]] = deque()
        self._lock = threading.Lock()

    def submit_task(self, function: Callable[[T], R], item: T) -> Future[R]:
        # The threads of a daemon's tasks would keep the process from exiting.
        if threading.current_thread().daemon and _is_exiting():
            raise RuntimeError("a daemon thread cannot transfer data while the process exits")
        future: Future[R] = Future()
        with self._lock:
            self._tasks.append((future, partial(function, item)))
            self._start_threads(1)
        return future

    def raise_thread_limit(self, max_thread_count: int) -> None:
        with self._lock:
            self._max_thread_count = max(self._max_thread_count, max_thread_count)
            self._start_threads(len(self._tasks))

    def cancel_queued_tasks(self) -> None:
        with self._lock:
            while self._tasks:
                self._tasks.pop()[0].cancel()

    def _start_threads(self, count: int) -> None:
        for _ in range(min(count, self._max_thread_count - self._thread_count)):
            # Not a daemon: Arrow aborts the process if the exit ends a thread within its code.
            threading.Thread(target=self._run_tasks, name=_THREAD_NAME, daemon=False).start()
            self._thread_count += 1

    def _run_tasks(self) -> None:
        while True:
            with self._lock:
                if not self._tasks:
                    self._thread_count -= 1
                    return
                task = self._tasks.popleft()
            complete_future(*task)


def map_in_order(
    function: Callable[[T], R], items: Iterable[T], thread_count: int, window_size: int
) -> Generator[R, None, None]:
    """Like ``Executor.map``, but with at most ``window_size`` results pending or unconsumed."""
    pool = ThreadPool(thread_count)
    window: deque[Future[R]] = deque()
    try:
        for item in items:
            if len(window) == window_size:
                yield window.popleft().result()
            window.append(pool.submit_task(function, item))
        while window:
            yield window.popleft().result()
    finally:
        pool.cancel_queued_tasks()
