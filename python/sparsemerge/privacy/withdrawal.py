"""Tells the agent to discard what was learned from withdrawn contracts: see internal/member/restrictions.go."""

import io
import logging
from pathlib import Path

import numpy

from sparsemerge.durable import replace_file

logger = logging.getLogger(__name__)

DISCARD_REQUEST_FILE_NAME = "discard-residual"
# Separate from the corpus, which a scan without training also changes, and which may be deleted or rebuilt.
DIGESTS_FILE_NAME = "trained-contracts.v1.npy"


def request_discard(directory: Path) -> None:
    """Makes the agent withhold its outbox, and discard its residual before the next task."""
    replace_file(directory / DISCARD_REQUEST_FILE_NAME, b"")


def record_contracts(directory: Path, digests: numpy.ndarray) -> bool:
    """Stores the `digests` of the contracts to train on. Returns whether it has requested a discard.

    It does so if an earlier contract is gone, or if the earlier digests are missing or damaged.
    """
    path = directory / DIGESTS_FILE_NAME
    try:
        if withdrawn_count := numpy.isin(numpy.load(path), digests, invert=True).sum():
            logger.info("%d contracts were removed, changed or excluded; unsent training is discarded", withdrawn_count)
        needs_discard = bool(withdrawn_count)
    except (FileNotFoundError, ValueError, EOFError):
        needs_discard = True
    if needs_discard:
        request_discard(directory)
    numpy.save(content := io.BytesIO(), digests)
    replace_file(path, content.getvalue())
    return needs_discard
