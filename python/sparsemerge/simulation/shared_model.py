"""Adapts a PEFT model so that several members share each pass over the frozen base."""

import torch
from peft import PeftModel
from transformers.activations import NewGELUActivation


class MemberLinear(torch.nn.Linear):
    """A linear layer that also accepts one weight per member, for an input in equal consecutive parts."""

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        if self.weight.dim() == 2:
            return super().forward(inputs)
        outputs = torch.bmm(inputs.reshape(len(self.weight), -1, self.in_features), self.weight.mT)
        if self.bias is not None:
            outputs = outputs + self.bias.unsqueeze(1)
        return outputs.view(*inputs.shape[:-1], self.out_features)


def prepare_shared_model(model: PeftModel, dtype: torch.dtype) -> None:
    """Converts a float32 model in place. Its loss does not change, except for rounding."""
    for module in list(model.modules()):
        if type(module) is torch.nn.Linear and module.weight.requires_grad:
            module.__class__ = MemberLinear
        for name, child in module.named_children():
            if isinstance(child, NewGELUActivation):  # The same function in one kernel instead of eight.
                setattr(module, name, torch.nn.GELU("tanh"))

    head = model.get_output_embeddings()
    if dtype != torch.float32 and head is not None and not getattr(model.config, "final_logit_softcapping", None):
        # GPT-2's logits lie near -100, where bfloat16 resolves only 0.5. Softmax ignores a common shift, and
        # subtracting the mean row moves the logits near 0.
        head.weight = torch.nn.Parameter(head.weight - head.weight.mean(0), requires_grad=False)
    model.to(dtype)
