"""The loss that a private member may report, so that a run that damages the model still pauses itself."""

import torch
from peft import PeftModel

from sparsemerge.training.predictions import disable_dropout


@torch.no_grad()
def compute_public_loss(model: PeftModel, probe_tokens: list[list[int]]) -> float:
    """Returns a causal language model's mean loss on the run's public tokens."""
    tokens = torch.tensor(probe_tokens, device=model.device)
    with disable_dropout(model):
        logits = model(input_ids=tokens[:, :-1]).logits
    return torch.nn.functional.cross_entropy(logits.flatten(0, 1).float(), tokens[:, 1:].flatten()).item()
