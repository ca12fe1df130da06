"""Fetches each new version's vectors from the agent while the member trains."""

import threading
from collections.abc import Callable
from concurrent.futures import CancelledError, Future
from typing import TypeVar

from sparsemerge.agent.client import ObsoleteTaskError, Vector
from sparsemerge.agent.connection import AgentConnection
from sparsemerge.errors import RunReplacedError

Result = TypeVar("Result")

START, PREVIEW, VERSION = "start", "preview", "version"


def run_in_background(function: Callable[[], Result]) -> Future[Result]:
    """Calls `function` in a daemon thread. The process would wait for an executor's thread, and so for a long poll."""
    future: Future[Result] = Future()

    def set_outcome() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=set_outcome, daemon=True).start()
    return future


class Prefetcher:
    """Keeps the newest start point, and the newest preview or version whose number `needs_version` accepts.

    A start point contains only the deltas that the agent had accepted, so each submission needs a new Prefetcher.
    """

    def __init__(self, connection: AgentConnection, run_id: str, needs_version: Callable[[int], bool]) -> None:
        self._connection = connection
        self._run_id = run_id
        self._needs_version = needs_version
        self._vectors: dict[str, Vector] = {}
        self._lock = threading.Lock()
        self._is_stopped = False
        self._outcome: Future[None] = Future()

    def fetch_vectors(self, minimum_version: int) -> int:
        """Waits for `minimum_version` or a newer one, and returns the number of the version after that."""
        start = self._fetch_vector(START, minimum_version, lambda _: True)
        vectors = {START: start}
        if self._needs_version(start.version):  # The agent may hold a newer version by now, which may not be needed.
            held = self._fetch_vector(PREVIEW, start.version, self._needs_version)
            vectors[PREVIEW if held.is_preview else VERSION] = held
        with self._lock:
            self._vectors |= {name: vector for name, vector in vectors.items() if vector.values.size}
        return start.version + 1

    def start_fetching(self, minimum_version: int) -> None:
        """Calls fetch_vectors in the background for each version from `minimum_version` on."""

        def fetch_until_stopped() -> None:
            version = minimum_version
            while not self._is_stopped:
                version = self.fetch_vectors(version)

        self._outcome = run_in_background(fetch_until_stopped)

    def stop_fetching(self) -> None:
        """Ends the thread once its current request is answered. Drops `needs_version`, which can refer to a model."""
        self._is_stopped, self._needs_version = True, lambda _: False

    def take_vectors(self) -> dict[str, Vector]:
        """Returns the vectors since the last call, or raises the error that has ended the thread."""
        if self._outcome.done():
            self._outcome.result()
        with self._lock:
            vectors, self._vectors = self._vectors, {}
        return vectors

    def _fetch_vector(self, name: str, minimum_version: int, is_needed: Callable[[int], bool]) -> Vector:
        def send_poll() -> Vector | None:
            if self._is_stopped:
                raise CancelledError
            return self._connection.client.get_vector(
                name, self._run_id, minimum_version, lambda version: not self._is_stopped and is_needed(version)
            )

        try:
            while not (vector := self._connection.repeat_request(send_poll)):
                pass
        except ObsoleteTaskError:
            raise RunReplacedError from None
        return vector
