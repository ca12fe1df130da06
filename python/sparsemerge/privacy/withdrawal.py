"""Tells the agent to discard what was learned from withdrawn contracts: see internal/member/discard.go."""

import io
import logging
from pathlib import Path

import numpy

from sparsemerge.durable import replace_file
from sparsemerge.errors import SparsemergeError

logger = logging.getLogger(__name__)

DISCARD_REQUEST_FILE_NAME = "discard-residual"
# Separate from the corpus, which a scan without training also changes, and which may be deleted or rebuilt.
DIGESTS_FILE_NAME = "trained-contracts.v1.npy"


def request_discard(directory: Path) -> None:
    """Makes the agent withhold its outbox, and discard its residual before the next task."""
    replace_file(directory / DISCARD_REQUEST_FILE_NAME, b"")


def record_contracts(directory: Path, digests: numpy.ndarray) -> None:
    """Stores the `digests` of the contracts to train on, and requests a discard if an earlier one is gone."""
    path = directory / DIGESTS_FILE_NAME
    try:
        previous_digests = numpy.load(path) if path.exists() else digests
    except (ValueError, EOFError) as error:
        request_discard(directory)
        raise SparsemergeError(f"{path} is damaged ({error}); delete it") from error
    if withdrawn_count := numpy.isin(previous_digests, digests, invert=True).sum():
        logger.info("%d contracts were removed, changed or excluded; unsent training is discarded", withdrawn_count)
        request_discard(directory)
    numpy.save(content := io.BytesIO(), digests)
    replace_file(path, content.getvalue())
