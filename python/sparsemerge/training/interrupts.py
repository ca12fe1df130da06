"""Notices Ctrl-C for a generator, which gets only GeneratorExit when its caller's loop body is interrupted."""

import contextlib
import signal
import threading
from collections.abc import Iterator
from types import FrameType


class InterruptMonitor:
    """The signal's handler retains this object, so it refers to no model."""

    def __init__(self) -> None:
        self.is_interrupted = False

    @contextlib.contextmanager
    def watch_signal(self) -> Iterator[None]:
        """Sets `is_interrupted` whenever the program's handler of SIGINT raises KeyboardInterrupt."""
        previous_handler = signal.getsignal(signal.SIGINT)
        if not callable(previous_handler) or not _is_main_thread():
            yield
            return

        def handle_signal(number: int, frame: FrameType | None) -> None:
            try:
                previous_handler(number, frame)
            except KeyboardInterrupt:
                self.is_interrupted = True
                raise

        signal.signal(signal.SIGINT, handle_signal)
        try:
            yield
        finally:
            # The garbage collector can close a generator in any thread, and the program may have set another handler.
            if _is_main_thread() and signal.getsignal(signal.SIGINT) is handle_signal:
                signal.signal(signal.SIGINT, previous_handler)


def _is_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()
