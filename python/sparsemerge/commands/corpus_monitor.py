"""Detects contracts that are removed, changed or excluded while the trainer runs."""

import argparse
import time

from sparsemerge.commands.scan import PROBLEMS_FILE_NAME, list_exclusions, scan_contracts
from sparsemerge.documents.corpus import Corpus
from sparsemerge.errors import ContractWithdrawnError
from sparsemerge.privacy.withdrawal import record_contracts

# One call checks files for this share of the time since the previous call, and the next call continues from there.
CHECK_TIME_SHARE, MINIMUM_CHECK_SECONDS = 0.01, 0.02


class CorpusMonitor:
    """Compares `corpus`, which was scanned with `exclusions`, with the files and the stored exclusions."""

    def __init__(self, arguments: argparse.Namespace, corpus: Corpus, exclusions: list[str]) -> None:
        self._arguments = arguments
        self._corpus = corpus
        self._exclusions = exclusions
        self._file_checks = corpus.iterate_file_checks()
        self._check_time = time.monotonic()

    def check_contracts(self) -> None:
        """Scans again after a change. If a contract is gone, requests a discard and raises ContractWithdrawnError."""
        directory, exclusions = self._arguments.directory, list_exclusions(self._arguments)
        if set(exclusions) - set(self._exclusions) or self._find_changed_file():
            # A deleted pattern applies until the next start, at which the agent detects a lost file.
            self._exclusions = list(dict.fromkeys(self._exclusions + exclusions))
            scan_contracts(self._corpus, self._arguments.data, self._exclusions, directory / PROBLEMS_FILE_NAME)
            if record_contracts(directory, self._corpus.list_digests()):
                raise ContractWithdrawnError
        self._check_time = time.monotonic()

    def _find_changed_file(self) -> bool:
        start_time = time.monotonic()
        deadline = start_time + max(MINIMUM_CHECK_SECONDS, CHECK_TIME_SHARE * (start_time - self._check_time))
        for is_changed in self._file_checks:
            if is_changed or time.monotonic() > deadline:
                return is_changed
        self._file_checks = self._corpus.iterate_file_checks()
        return False
