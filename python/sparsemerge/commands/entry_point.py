"""Logging, signals and exit codes of every console script."""

import logging
import signal
import sys
from collections.abc import Callable

import transformers

from sparsemerge.errors import SparsemergeError

EXIT_FAILURE, EXIT_INTERRUPTED = 1, 130


def run_entry_point(function: Callable[[], None]) -> None:
    """Runs a command with its log on stderr. SIGTERM ends it as Ctrl-C does, so that its child processes stop."""
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s", datefmt="%Y-%m-%d %H:%M:%S")
    logging.getLogger("sparsemerge").setLevel(logging.INFO)
    transformers.logging.set_verbosity_error()
    transformers.logging.disable_progress_bar()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        function()
    except (SparsemergeError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(EXIT_FAILURE)
    except KeyboardInterrupt:
        sys.exit(EXIT_INTERRUPTED)
