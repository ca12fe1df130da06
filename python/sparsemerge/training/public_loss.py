"""The loss that a private member may report, so that a run that damages the model still pauses itself."""

import torch
from peft import PeftModel

from sparsemerge.training.predictions import disable_dropout

# Bounds the memory of the logits.
TOKENS_PER_PASS = 256


@torch.no_grad()
def compute_public_loss(model: PeftModel, public_tokens: list[list[int]]) -> float:
    """Returns a causal language model's mean loss on sequences of equal length."""
    tokens, total = torch.tensor(public_tokens, device=model.device), 0.0
    with disable_dropout(model):
        for batch in tokens.split(max(1, TOKENS_PER_PASS // tokens.shape[1])):
            logits = model(input_ids=batch[:, :-1]).logits.flatten(0, 1).float()
            total += torch.nn.functional.cross_entropy(logits, batch[:, 1:].flatten()).item() * len(batch)
    return total / len(tokens)
