"""Logging, signals and exit codes of every console script."""

import argparse
import logging
import os
import signal
import sys
from collections.abc import Callable

import transformers
from tqdm.contrib.logging import logging_redirect_tqdm

from sparsemerge.commands.stop_watchdog import record_handler_call, run_stop_watchdog
from sparsemerge.errors import SparsemergeError, convert_full_disk_error

EXIT_INTERRUPTED = 130
INTERRUPT_INTERVAL_SECONDS = 0.02


def run_entry_point(function: Callable[[], None]) -> None:
    """Runs a command with its log on stderr. SIGTERM ends it as Ctrl-C does, so that its child processes stop.

    Only the owner can read the files that it creates, because they hold contracts or weights that can reproduce them.
    """
    os.umask(0o077)
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s", datefmt="%Y-%m-%d %H:%M:%S")
    logging.getLogger("sparsemerge").setLevel(logging.INFO)
    transformers.logging.set_verbosity_error()
    if not sys.stderr.isatty():
        transformers.logging.disable_progress_bar()
    signal.signal(signal.SIGTERM, _handle_stop_signal)
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:  # A shell's background job ignores it.
        signal.signal(signal.SIGINT, _handle_stop_signal)
    try:
        with run_stop_watchdog(EXIT_INTERRUPTED), logging_redirect_tqdm(), convert_full_disk_error():
            function()
    except (SparsemergeError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(getattr(error, "exit_code", SparsemergeError.exit_code))
    except RuntimeError as error:
        from torch import OutOfMemoryError  # A scan does not need PyTorch, whose import takes seconds.

        if not isinstance(error, OutOfMemoryError):
            raise
        sys.exit(f"error: {error}\ndocs/sizing.md lists the flags that save memory, such as --gradient-checkpointing")
    except KeyboardInterrupt:
        sys.exit(EXIT_INTERRUPTED)
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)


def _handle_stop_signal(*_: object) -> None:
    """Raises KeyboardInterrupt until it propagates. Python discards it in an at-fork hook or a finalizer."""
    signal.signal(signal.SIGALRM, _repeat_discarded_interrupt)
    signal.setitimer(signal.ITIMER_REAL, INTERRUPT_INTERVAL_SECONDS, INTERRUPT_INTERVAL_SECONDS)
    raise KeyboardInterrupt


def _repeat_discarded_interrupt(*_: object) -> None:
    """Does not interrupt the cleanup code that a KeyboardInterrupt is running, or that of a closing generator."""
    record_handler_call()
    error = sys.exception()
    while error and not isinstance(error, KeyboardInterrupt | GeneratorExit):
        error = error.__context__
    if not error:
        raise KeyboardInterrupt


def parse_positive_integer(text: str) -> int:
    """An argparse type."""
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)
