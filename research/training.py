"""Local training of all members at once."""

import math

import torch
from torch import Tensor

from research.experiment import Experiment
from research.model import BatchedModel, Bundle

SIZE_SPREAD = 40
EVALUATION_SEQUENCE_COUNT = 1024
CPU_TOKENS_PER_BATCH = 1024
GPU_TOKENS_PER_BATCH = 32768


class Trainers:
    """The members' data, local adapters and AdamW states. Members are ordered from fastest to slowest."""

    def __init__(self, experiment: Experiment, bundle: Bundle, model: BatchedModel) -> None:
        self.experiment, self.bundle, self.model = experiment, bundle, model
        count, device = experiment.members, bundle.training_tokens.device
        sizes = torch.exp(torch.rand(count) * math.log(SIZE_SPREAD))
        lengths = (sizes / sizes.sum() * len(bundle.training_tokens)).long()
        order = torch.randperm(count)
        self.sizes = sizes[order].to(device)
        self.starts = (lengths.cumsum(0) - lengths)[order].to(device)
        self.lengths = lengths[order].to(device)
        slowdowns = experiment.compute_spread ** torch.linspace(0, 1, count)
        self.step_counts = (experiment.local_steps / slowdowns).round().clamp(min=1)
        self.adapters = torch.zeros(count, sum(model.sizes), device=device)
        self._rows = list(self.adapters)
        self._optimizer = torch.optim.Adam(self._rows, experiment.learning_rate, (experiment.beta1, 0.99), fused=True)
        self._window = torch.arange(experiment.sequence_length + 1, device=device)
        self._tokens_per_batch = GPU_TOKENS_PER_BATCH if device.type == "cuda" else CPU_TOKENS_PER_BATCH

    def train_round(self, late_delta: Tensor) -> None:
        """Train self.adapters in place. Each member adds late_delta after Experiment.delay of its steps."""
        experiment = self.experiment
        group_size = max(1, self._tokens_per_batch // (experiment.batch_size * experiment.sequence_length))
        arrival_steps = (experiment.delay * self.step_counts).round()
        for first in range(0, experiment.members, group_size):
            last = min(first + group_size, experiment.members)
            for step in range(experiment.local_steps + 1):
                if experiment.delay:
                    self.adapters[first:last][arrival_steps[first:last] == step] += late_delta
                if active_count := int((self.step_counts[first:last] > step).sum()):
                    self._take_step(slice(first, first + active_count))

    def _take_step(self, members: slice) -> None:
        adapters = self.adapters[members].bfloat16().requires_grad_()
        fractions = torch.rand(len(adapters), self.experiment.batch_size, device=adapters.device)
        offsets = self.starts[members, None] + (fractions * (self.lengths[members, None] - len(self._window))).long()
        loss = self.model.compute_loss(adapters, self.bundle.training_tokens[offsets[..., None] + self._window])
        (gradients,) = torch.autograd.grad(loss, adapters)
        for row, gradient in zip(self._rows[members], gradients.float(), strict=True):
            row.grad = gradient
        self._optimizer.step()
        self._optimizer.zero_grad()

    @torch.no_grad()
    def compute_validation_loss(self, version: Tensor) -> float:
        """Return the loss of version on evenly spaced windows of the validation split."""
        tokens = self.bundle.validation_tokens
        offsets = torch.linspace(0, len(tokens) - len(self._window) - 1, EVALUATION_SEQUENCE_COUNT).long()
        windows = tokens[offsets.to(tokens.device)[:, None] + self._window]
        batches = windows.split(max(1, self._tokens_per_batch // self.experiment.sequence_length))
        adapter = version[None].bfloat16()
        return float(sum(self.model.compute_loss(adapter, batch[None]) * len(batch) for batch in batches)) / len(
            windows
        )
