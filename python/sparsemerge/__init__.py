"""Federated LoRA fine-tuning. This package trains; the `sparsemerge` binary selects, signs and sends the updates."""

import huggingface_hub.constants

from sparsemerge.errors import RevokedError, SparsemergeError
from sparsemerge.hugging_face import train
from sparsemerge.initial_adapter import save_initial_adapter
from sparsemerge.member import Member, Round

__all__ = ["Member", "RevokedError", "Round", "SparsemergeError", "save_initial_adapter", "train"]

# The environment variable of this name has no effect once huggingface_hub is imported.
huggingface_hub.constants.HF_HUB_DISABLE_TELEMETRY = True
