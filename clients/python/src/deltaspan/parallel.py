"""Ordered parallel mapping with bounded memory."""

from collections import deque
from collections.abc import Callable, Generator, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")
R = TypeVar("R")


def map_in_order(
    function: Callable[[T], R], items: Iterable[T], thread_count: int, window_size: int
) -> Generator[R, None, None]:
    """Like ``Executor.map``, but with at most ``window_size`` results pending or unconsumed."""
    executor = ThreadPoolExecutor(thread_count, "deltaspan-transfer")
    window: deque[Future[R]] = deque()
    try:
        for item in items:
            if len(window) == window_size:
                yield window.popleft().result()
            window.append(executor.submit(function, item))
        while window:
            yield window.popleft().result()
    finally:
        executor.shutdown(wait=False, cancel_futures=True)
