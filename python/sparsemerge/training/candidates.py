"""Fetches the run's start or its best version, if the cluster needs this member's evaluation of it."""

import concurrent.futures
from collections.abc import Callable, Iterator
from concurrent.futures import Future

import torch

from sparsemerge.agent.client import Vector
from sparsemerge.agent.prefetch import run_in_background
from sparsemerge.training.processes import share_vectors
from sparsemerge.training.shared_agent import SharedAgent

Candidate = tuple[int, torch.Tensor]


class CandidateFetcher:
    """Every process makes the same calls and gets the same versions. Only the main process has a thread."""

    def __init__(self, agent: SharedAgent, run_id: str) -> None:
        self._agent = agent
        self._run_id = run_id
        self._download: Future[Vector | None] | None = None

    def poll_candidate(self) -> Candidate | None:
        """Returns the version of a completed download, or starts one. It never waits."""

        def take_or_start() -> Vector | None:
            if vector := self._take_download():
                return vector
            self._download = self._download or run_in_background(self._request_candidate)
            return None

        return _share_vector(take_or_start)

    def iterate_candidates(self) -> Iterator[Candidate]:
        """Waits for each version that a finished run needs. The caller reports it before it takes the next."""

        def wait_for_vector() -> Vector | None:
            concurrent.futures.wait([self._download] if self._download else [])
            return self._take_download() or self._agent.request_after_reports(self._request_candidate)

        yielded_versions = set()
        while (candidate := _share_vector(wait_for_vector)) and candidate[0] not in yielded_versions:
            yielded_versions.add(candidate[0])
            yield candidate

    def _request_candidate(self) -> Vector | None:
        return self._agent.get_connection().client.get_candidate(self._run_id)

    def _take_download(self) -> Vector | None:
        """Ignores a failure, because a later request repeats the download."""
        if not (self._download and self._download.done()):
            return None
        download, self._download = self._download, None
        return None if download.exception() else download.result()


def _share_vector(get_vector: Callable[[], Vector | None]) -> Candidate | None:
    return share_vectors(lambda: {"candidate": vector} if (vector := get_vector()) else {}).get("candidate")
