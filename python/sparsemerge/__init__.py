"""Federated LoRA fine-tuning. This package trains; the `sparsemerge` binary selects, signs and sends the updates."""

import os

# huggingface_hub reads this variable when it is first imported.
os.environ.setdefault("HF_HUB_DISABLE_TELEMETRY", "1")

from sparsemerge.errors import RevokedError, SparsemergeError
from sparsemerge.hugging_face import train
from sparsemerge.initial_adapter import save_initial_adapter
from sparsemerge.member import Member, Round

__all__ = ["Member", "RevokedError", "Round", "SparsemergeError", "save_initial_adapter", "train"]
