"""Progress bars that are safe in threads and forked processes."""

from __future__ import annotations

import os
import threading
from typing import TYPE_CHECKING, NoReturn
from weakref import WeakSet

from tqdm.auto import tqdm

if TYPE_CHECKING:
    _BaseBar = tqdm[NoReturn]
else:
    _BaseBar = tqdm


class ProgressBar(_BaseBar):
    """Does not use tqdm's global lock, which a forked child may inherit in the locked state.

    The child would then wait for it while holding a second lock that all processes share.
    """

    monitor_interval = 0
    _instances: WeakSet[ProgressBar]

    @classmethod
    def reset_lock(cls) -> None:
        """Create the lock, and the set of open bars that it guards."""
        cls.set_lock(threading.RLock())
        cls._instances = WeakSet()


ProgressBar.reset_lock()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=ProgressBar.reset_lock)
