"""Shows what a trainer waits for, and how far the run is. Progress bars appear only on a terminal."""

import contextlib
import sys
import threading
from collections.abc import Iterator
from typing import Any

from tqdm import tqdm

from sparsemerge.agent.client import AgentClient
from sparsemerge.errors import SparsemergeError

REFRESH_SECONDS = 0.5


@contextlib.contextmanager
def show_downloads(client: AgentClient) -> Iterator[None]:
    """Shows a bar for each download of the agent while the body waits."""
    if not sys.stderr.isatty():
        yield
        return
    is_finished = threading.Event()
    thread = threading.Thread(target=_update_download_bar, args=(client, is_finished), daemon=True)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join(REFRESH_SECONDS)


def _update_download_bar(client: AgentClient, is_finished: threading.Event) -> None:
    def get_download() -> dict[str, Any]:
        with contextlib.suppress(SparsemergeError):
            return client.get_status().get("download") or {}
        return {}

    while not is_finished.wait(REFRESH_SECONDS):
        if download := get_download():
            name, sizes = download["name"], {"total": download["total_bytes"], "initial": download["received_bytes"]}
            with tqdm(desc=f"downloading {name}", unit="B", unit_scale=True, leave=False, **sizes) as bar:
                while not is_finished.wait(REFRESH_SECONDS) and (download := get_download()).get("name") == name:
                    bar.update(download["received_bytes"] - bar.n)


def format_wait(status: dict[str, Any]) -> str:
    """Describes why the agent has no task."""
    if download := status.get("download"):
        sizes = f"{download['received_bytes'] / 1e6:.1f} of {download['total_bytes'] / 1e6:.1f} MB"
        description = f"downloading {download['name']}: {sizes}"
    elif reason := status.get("absence_reason"):
        description = f"this member is away, because {reason}"
    elif status["run_state"] == "none" and (name := status.get("experiment")):
        description = f"waiting for the experiment {name!r}; this member is in {status.get('experiments', [])}"
    else:
        states = f"run: {status['run_state'] or 'unknown'}, member: {status['member_state'] or 'unknown'}"
        description = f"waiting for a round ({states})"
    return f"{description} {status['last_error']}".rstrip()


def format_counters(status: dict[str, Any]) -> str:
    """Describes the member's inclusion and traffic."""
    round_count = status["saved_count"] + status["missed_count"]
    rate = f" ({status['saved_count'] / round_count:.0%})" if round_count else ""
    return (
        f"included in {status['saved_count']} of {round_count} rounds{rate}; "
        f"sent {status['bytes_sent'] / 1e6:.2f} MB, received {status['bytes_received'] / 1e6:.2f} MB"
    )
