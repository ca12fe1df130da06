"""Decides whether training must be private, without importing Opacus."""

import logging
from typing import Any

from sparsemerge.agent.client import Run
from sparsemerge.errors import SparsemergeError

logger = logging.getLogger(__name__)


def is_privacy_required(run: Run, status: dict[str, Any]) -> bool:
    """A member with its own budget is private in every run, because one ordinary update would void its guarantee."""
    ledger = status["privacy"]
    return bool(run.privacy or (ledger and ledger["budget_source"] != "runs"))


def check_training_without_privacy(run: Run, status: dict[str, Any]) -> None:
    """Raises SparsemergeError if the run or the member's ledger requires privacy."""
    if is_privacy_required(run, status):
        source = "the run" if run.privacy else "this member's privacy ledger"
        raise SparsemergeError(
            f"{source} requires differential privacy, which this training loop does not provide; use "
            "sparsemerge-train, or pass a sparsemerge.PrivateTraining to Member.iterate_rounds"
        )
    if status["privacy"]:
        logger.warning("the guarantee of earlier private runs does not cover this run; pass --epsilon to stay private")
    logger.info("the run is not private: updates and the adapter can reveal contract text")
