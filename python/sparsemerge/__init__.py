"""Federated LoRA fine-tuning. This package trains; the `sparsemerge` binary selects, signs and sends the updates."""

import os

# huggingface_hub reads this variable when it is first imported.
os.environ.setdefault("HF_HUB_DISABLE_TELEMETRY", "1")

from sparsemerge.errors import SparsemergeError

__all__ = ["SparsemergeError"]
