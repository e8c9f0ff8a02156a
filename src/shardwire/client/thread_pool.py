"""A thread pool that works after Ctrl-C, and after the main thread has returned.

ThreadPoolExecutor refuses work once the main thread has returned, and enters its locks in Python
code, where KeyboardInterrupt can leave one held.
"""

import os
import threading
from collections.abc import Callable
from queue import Empty, SimpleQueue
from typing import Any, Generic, TypeVar

from shardwire.concurrency.threads import start_thread
from shardwire.errors import InvalidRequestError

Result = TypeVar("Result")

# The threads of an abandoned pool delay the interpreter's exit by this much.
_IDLE_TIMEOUT_SECONDS = 0.2


class Task(Generic[Result]):
    _result: Result

    def __init__(self, function: Callable[[], Result]) -> None:
        self._function = function
        self._error: BaseException | None = None
        self._pid = os.getpid()
        self._running = threading.Lock()
        self._running.acquire()

    def run_function(self) -> None:
        try:
            self._result = self._function()
        except BaseException as error:
            self._error = error
        del self._function
        self._running.release()

    def is_done(self) -> bool:
        return not self._running.locked()

    def wait_for_result(self) -> Result:
        _check_process(self._pid)
        with self._running:
            if self._error is not None:
                raise self._error
            return self._result


class ThreadPool:
    """Starts tasks in the order of their submission."""

    def __init__(self, max_thread_count: int, name: str) -> None:
        self._max_thread_count = max_thread_count
        self._name = name
        self._pid = os.getpid()
        self._tasks = SimpleQueue[Task[Any] | None]()
        self._lock = threading.Lock()
        self._thread_count = 0
        self._is_closed = False

    def submit_task(self, function: Callable[[], Result]) -> Task[Result]:
        _check_process(self._pid)
        self._tasks.put(task := Task(function))
        with self._lock:
            if self._thread_count < self._max_thread_count:
                start_thread(self._run_tasks, self._name, is_daemon=False)
                self._thread_count += 1
        return task

    def close(self) -> None:
        """Cancel the tasks that have not started, without waiting for the others."""
        self._is_closed = True
        self._tasks.put(None)

    def _run_tasks(self) -> None:
        while (task := self._take_task()) and not self._is_closed:
            task.run_function()
            del task
        if self._is_closed:
            self._tasks.put(None)

    def _take_task(self) -> Task[Any] | None:
        while True:
            try:
                return self._tasks.get(timeout=_IDLE_TIMEOUT_SECONDS)
            except Empty:
                with self._lock:
                    if self._tasks.empty():
                        self._thread_count -= 1
                        return None


def _check_process(pid: int) -> None:
    if pid != os.getpid():
        raise InvalidRequestError(
            f"this stream was started by process {pid}, and its threads did not survive the fork: "
            "open it again in this process"
        )
