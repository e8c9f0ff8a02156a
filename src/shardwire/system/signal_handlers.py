"""Temporary signal handlers for commands."""

import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager


@contextmanager
def handle_signals(handler: Callable[[int], object], *signal_numbers: int) -> Iterator[None]:
    """Call `handler` with the signal number. An ignored signal, as under nohup, stays ignored."""
    is_main_thread = threading.current_thread() is threading.main_thread()
    with ExitStack() as stack:
        for signal_number in signal_numbers:
            if is_main_thread and signal.getsignal(signal_number) not in (signal.SIG_IGN, None):
                previous = signal.signal(signal_number, lambda number, _: handler(number))
                stack.callback(signal.signal, signal_number, previous)
        yield
