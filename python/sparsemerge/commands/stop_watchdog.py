"""Ends the process after a stop signal if its main thread cannot run the signal handlers.

Only a fatal signal or the exit of the process ends a system call on a hard NFS mount or on FUSE.
"""

import contextlib
import functools
import os
import signal
import threading
import time
from collections.abc import Iterator

STOP_SIGNALS = frozenset({signal.SIGINT, signal.SIGTERM})
# The timeout is counted in polls. Unlike a clock, they do not advance while the process is paused.
TIMEOUT_POLL_COUNT, POLL_INTERVAL_SECONDS = 60, 1.0

_handler_call_count = 0


def record_handler_call() -> None:
    """Restarts the timeout. It takes no lock, because signal handlers can interrupt each other."""
    global _handler_call_count
    _handler_call_count += 1


@contextlib.contextmanager
def run_stop_watchdog(exit_code: int) -> Iterator[None]:
    """After a stop signal, exits without cleanup once TIMEOUT_POLL_COUNT polls pass without record_handler_call.

    That timeout outlasts the context, because Python's exit waits for child processes, which can block too.
    """
    _register_fork_hooks()
    signal.signal(signal.SIGURG, lambda *_: None)  # An ignored signal would not interrupt a system call.
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(read_descriptor, False)
    os.set_blocking(write_descriptor, False)
    previous_descriptor = signal.set_wakeup_fd(write_descriptor, warn_on_full_buffer=False)
    main_thread_id = threading.get_ident()
    threading.Thread(target=_poll_signals, args=(read_descriptor, main_thread_id, exit_code), daemon=True).start()
    try:
        yield
    finally:
        signal.set_wakeup_fd(previous_descriptor)
        os.close(write_descriptor)


@functools.cache
def _register_fork_hooks() -> None:
    """Keeps the signals of a forked process out of its parent's pipe, also those that arrive before its hooks run."""
    block_signals = functools.partial(signal.pthread_sigmask, signal.SIG_BLOCK, STOP_SIGNALS)
    unblock_signals = functools.partial(signal.pthread_sigmask, signal.SIG_UNBLOCK, STOP_SIGNALS)
    os.register_at_fork(after_in_child=functools.partial(signal.set_wakeup_fd, -1))
    os.register_at_fork(before=block_signals, after_in_parent=unblock_signals, after_in_child=unblock_signals)


def _poll_signals(read_descriptor: int, main_thread_id: int, exit_code: int) -> None:
    is_stopping, poll_count, call_count = False, 0, _handler_call_count
    with os.fdopen(read_descriptor, "rb", buffering=0) as pipe:
        while (signal_numbers := pipe.read()) != b"" or is_stopping:  # An empty pipe that is open returns None.
            is_stopping |= not STOP_SIGNALS.isdisjoint(signal_numbers or b"")
            time.sleep(POLL_INTERVAL_SECONDS)
            # Linux assigns a signal to the main thread even if that is blocked. A change of the mask delivers it here.
            signal.pthread_sigmask(signal.SIG_SETMASK, signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS))
            previous_count, call_count = call_count, _handler_call_count
            poll_count = poll_count + 1 if is_stopping and call_count == previous_count else 0
            if poll_count:  # A stop signal that another thread has received does not wake the main thread.
                signal.pthread_kill(main_thread_id, signal.SIGURG)
            if poll_count > TIMEOUT_POLL_COUNT:
                _exit_process(exit_code)


def _exit_process(exit_code: int) -> None:
    message = (
        f"error: exiting without cleanup, because a call has blocked the stop for "
        f"{TIMEOUT_POLL_COUNT * POLL_INTERVAL_SECONDS:g} s; check that the file system of --data responds\n"
    )
    try:
        writer = threading.Thread(target=os.write, args=(2, message.encode()), daemon=True)  # stderr can block too.
        writer.start()
        writer.join(1)
    finally:
        os._exit(exit_code)
