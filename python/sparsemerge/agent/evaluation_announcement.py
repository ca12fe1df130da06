"""Keeps the selection of a run's result waiting for a trainer that sends no requests because it evaluates."""

import contextlib
import threading
from collections.abc import Iterator

from sparsemerge.agent.client import AgentClient
from sparsemerge.errors import SparsemergeError

POLL_SECONDS = 1.0


@contextlib.contextmanager
def announce_evaluation(client: AgentClient) -> Iterator[None]:
    """Announces a preparation whenever the run is finished during the body. Rounds do not wait for the body."""
    is_finished = threading.Event()

    def announce_until_finished() -> None:
        while not is_finished.wait(POLL_SECONDS):
            with contextlib.suppress(SparsemergeError):
                if client.observe_status()["run_state"] == "finished" and not is_finished.is_set():
                    client.announce_preparation()

    threading.Thread(target=announce_until_finished, daemon=True).start()
    try:
        yield
    finally:
        is_finished.set()
