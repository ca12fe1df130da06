"""Adapts a PEFT model so that several members share each pass over the frozen base."""

import torch
from peft import PeftModel

from sparsemerge.training.hardware import supports_bfloat16
from sparsemerge.training.kernels import fuse_activations
from sparsemerge.training.precision import MAXIMUM_DIVERGENCE, measure_divergence


class MemberLinear(torch.nn.Linear):
    """A linear layer that also accepts one weight per member, for an input in equal consecutive parts."""

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        if self.weight.dim() == 2:
            return super().forward(inputs)
        outputs = torch.bmm(inputs.reshape(len(self.weight), -1, self.in_features), self.weight.mT)
        if self.bias is not None:
            outputs = outputs + self.bias.unsqueeze(1)
        return outputs.view(*inputs.shape[:-1], self.out_features)


def prepare_shared_model(model: PeftModel) -> None:
    """Converts a float32 model in place, for member batching and for a cast to bfloat16. Its loss does not change."""
    for module in list(model.modules()):
        if type(module) is torch.nn.Linear and module.weight.requires_grad:
            module.__class__ = MemberLinear
    fuse_activations(model)

    head = model.get_output_embeddings()
    if head is not None and not getattr(model.config, "final_logit_softcapping", None):
        # GPT-2's logits lie near -100, where bfloat16 resolves only 0.5. Softmax ignores a common shift, and
        # subtracting the mean row moves the logits near 0.
        head.weight = torch.nn.Parameter(head.weight - head.weight.mean(0), requires_grad=False)


def choose_shared_dtype(model: PeftModel, precision: str, tokens: torch.Tensor) -> torch.dtype:
    """Resolves --precision. It measures on the CPU even for a GPU, whose context would not survive a fork."""
    if precision != "auto":
        return getattr(torch, precision)
    cpu = torch.device("cpu")
    is_fast = torch.cuda.device_count() or supports_bfloat16(cpu)
    return torch.bfloat16 if is_fast and measure_divergence(model, tokens, cpu) <= MAXIMUM_DIVERGENCE else torch.float32
