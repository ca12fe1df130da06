"""Runs a ChangeFinder in a process of its own, where it does not compete with training for the interpreter's lock.

The process is not forked, because another thread of the trainer may be inside SQLite.
"""

import contextlib
import multiprocessing
import os
import subprocess
import sys
from collections.abc import Callable, Sequence
from multiprocessing.connection import Connection
from pathlib import Path

from sparsemerge.documents.access_thread import AccessThread, record_access
from sparsemerge.documents.change_finder import ChangeFinder, Findings
from sparsemerge.documents.listing import Roots

PROCESS_DESCRIPTION = "the process that checks the contracts"


class FinderProcess:
    """Takes the arguments of ChangeFinder. It exits with its parent."""

    def __init__(self, database_path: Path, roots: Roots, lines: Sequence[str]) -> None:
        self._connection, connection = multiprocessing.Pipe()
        with connection:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", __name__, str(connection.fileno())],
                stdin=subprocess.DEVNULL,
                pass_fds=[connection.fileno()],
                env=os.environ | {"PYTHONPATH": os.pathsep.join(filter(None, sys.path))},
                start_new_session=True,  # The parent handles Ctrl-C.
            )
        self._arguments: tuple[object, ...] | None = database_path, roots, lines

    def call_method(self, method: Callable[..., Findings], *arguments: object) -> Findings:
        """Calls a method of ChangeFinder, and records its accesses as those of this thread.

        Raises its exception, or EOFError or OSError if the process has exited.
        """
        record_access(PROCESS_DESCRIPTION)
        self._connection.send((self._arguments, method, arguments))
        self._arguments = None
        while not isinstance(message := self._connection.recv(), Findings):
            if isinstance(message, Exception):
                raise message
            record_access(message or PROCESS_DESCRIPTION)
        record_access(None)
        return message

    def close(self) -> None:
        """Also ends a call in another thread."""
        self._process.kill()
        with contextlib.suppress(subprocess.TimeoutExpired):  # A process in a blocked file system call exits later.
            self._process.wait(1)


def serve_requests(connection: Connection) -> None:
    """While a method runs, it sends the path that is being accessed, or None, unless that access has blocked."""
    thread, finders = AccessThread(logs_blocking=False), list[ChangeFinder]()
    reported_access = thread.access

    def report_access() -> None:
        nonlocal reported_access
        if (access := thread.access) is not reported_access or not access[0]:
            connection.send((reported_access := access)[0])
        elif connection.poll():  # The parent has exited.
            raise EOFError

    def handle_request() -> Findings | Exception:
        try:
            finders.extend([ChangeFinder(*finder_arguments)] if finder_arguments else [])
            findings: Findings = method(finders[0], *arguments)
        except Exception as error:
            return RuntimeError(f"{type(error).__name__}: {error}")  # Not every exception can be pickled.
        return findings

    with contextlib.suppress(EOFError, OSError):
        while True:
            finder_arguments, method, arguments = connection.recv()
            connection.send(thread.call_function(handle_request, on_poll=report_access))


if __name__ == "__main__":
    serve_requests(Connection(int(sys.argv[1])))
    os._exit(0)  # A thread may be blocked.
