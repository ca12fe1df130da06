"""The sparse arm: error feedback, quorum, bounds, the shared grid and attacks."""

import math

import torch
from torch import Tensor

from research.experiment import Experiment
from research.screening import measure_agreement

ATTACK_AMPLITUDE = 100.0
WIDE_SPIKE_DIVISOR = 6
INDEX_BITS, LEVEL_BITS = 8.0, 1.2


class SparseExchange:
    """Holds the members' residuals and the coordinator's statistics."""

    def __init__(self, experiment: Experiment, weights: Tensor, tensor_sizes: list[int]) -> None:
        self.experiment, self.weights, self.tensor_sizes = experiment, weights, tensor_sizes
        count, parameter_count, device = experiment.members, sum(tensor_sizes), weights.device
        self.entry_count = max(1, int(experiment.density * parameter_count))
        self.residuals = torch.zeros(count, parameter_count, device=device)
        self.magnitudes, self.norms = torch.full((2, count), math.nan, device=device)
        self.missed_counts = torch.zeros(count, device=device)
        self.hostile = torch.zeros(count, dtype=torch.bool, device=device)
        if experiment.attack:
            self.hostile[:: round(1 / experiment.hostile_fraction)] = True
        self.scores: list[dict[str, list[float]]] = []
        self.sums = torch.zeros(parameter_count, device=device)
        self._drift = torch.zeros(parameter_count, device=device)
        generator = torch.Generator().manual_seed(experiment.seed)
        self._spike_indices = torch.randperm(parameter_count, generator=generator)[: self.entry_count].to(device)

    def merge_round(self, deltas: Tensor, gain: float, round_index: int) -> Tensor:
        """Add gain * deltas to the residuals and return the weighted mean of the saved updates."""
        experiment = self.experiment
        self.residuals.mul_(experiment.decay).add_(deltas, alpha=gain)
        attacking = self.hostile & (round_index >= experiment.attack_round)
        saved = self._choose_quorum(attacking)
        indices, values = self._select_entries(saved)
        magnitude, norm = self._get_median_statistics()
        self.magnitudes[saved], self.norms[saved] = values.abs().median(1).values, values.norm(dim=1)
        step = experiment.step_ratio * magnitude * float(self.weights.median())
        weights = self.weights[saved, None]

        if experiment.attack:
            honest_indices, honest_values = indices.clone(), values.clone()
            self._apply_attack(indices, values, attacking[saved])
        values = values.clamp(-experiment.entry_bound_ratio * magnitude, experiment.entry_bound_ratio * magnitude)
        values *= (experiment.norm_bound_ratio * norm / values.norm(dim=1, keepdim=True)).clamp(max=1)
        levels = _round_to_grid(values * weights / step)
        self.sums.zero_().index_add_(0, indices.flatten(), levels.flatten())
        if experiment.record_scores:
            self.scores.append(measure_agreement(saved, indices, levels, len(self.sums)))

        sent = levels * (experiment.overshoot * step) / weights
        if experiment.attack:  # An attacker keeps the residual of an honest member, from which it derives its attack.
            indices, sent = honest_indices, torch.where(attacking[saved, None], honest_values, sent)
        self.residuals[saved[:, None], indices] -= sent
        merged = self.sums * (step / weights.sum())
        if experiment.coherence_limit:
            merged *= (experiment.coherence_limit * levels.norm() / self.sums.norm()).clamp(max=1) ** 2
        self._drift.lerp_(merged, 0.2)
        if experiment.common_decay:
            self.residuals.sub_(merged, alpha=experiment.common_decay)
        return merged

    def _choose_quorum(self, attacking: Tensor) -> Tensor:
        """Attackers always arrive first, and then the members that missed the last rounds."""
        priorities = torch.rand_like(self.missed_counts) + self.missed_counts + 1e3 * attacking
        saved = priorities.topk(math.ceil(self.experiment.quorum * len(priorities))).indices
        self.missed_counts.add_(1).index_fill_(0, saved, 0)
        return saved

    def _select_entries(self, saved: Tensor) -> tuple[Tensor, Tensor]:
        scores = self.residuals[saved].abs_()
        if self.experiment.balance_tensors:
            for part in scores.split(self.tensor_sizes, 1):
                part /= part.square().mean(1, keepdim=True).sqrt() + 1e-12
        if self.experiment.importance_power:
            energies = self._drift.square()
            scores *= (energies + energies.mean() + 1e-20) ** (self.experiment.importance_power / 2)
        indices = scores.topk(self.entry_count).indices
        # The larger levels of a heavy member cost more bits, so fewer of its entries fit into the byte limit.
        typical_levels = self.weights[saved, None] / self.weights.median() / self.experiment.step_ratio
        fitting_fractions = (INDEX_BITS + LEVEL_BITS) / (INDEX_BITS + LEVEL_BITS + typical_levels.clamp(min=1).log2())
        fits = torch.arange(self.entry_count, device=saved.device) < fitting_fractions * self.entry_count
        return indices, self.residuals[saved[:, None], indices] * fits

    def _get_median_statistics(self) -> tuple[float, float]:
        if self.magnitudes.isnan().all():
            magnitude = 4 * self.experiment.gain * self.experiment.learning_rate
            return magnitude, 1.1 * magnitude * math.sqrt(self.entry_count)
        return float(self.magnitudes.nanmedian()), float(self.norms.nanmedian())

    def _apply_attack(self, indices: Tensor, values: Tensor, rows: Tensor) -> None:
        match self.experiment.attack:
            case "flip":
                values[rows] *= -ATTACK_AMPLITUDE
            case "noise":
                values[rows] = ATTACK_AMPLITUDE * torch.randn_like(values[rows])
            case "wide_spike":
                indices[rows], values[rows] = self._spike_indices, 0
                values[rows, : self.entry_count // WIDE_SPIKE_DIVISOR] = ATTACK_AMPLITUDE
            case unknown:
                raise ValueError(f"attack is {unknown!r}, expected one that Experiment.attack lists")


def _round_to_grid(exact: Tensor) -> Tensor:
    """Round to the nearest integer, and stochastically below one half."""
    return torch.where(exact.abs() < 0.5, exact.sign() * (torch.rand_like(exact) < exact.abs()), exact.round())


def compute_entropy(values: Tensor) -> float:
    """Return the order-0 entropy of integer values, in bits per value."""
    probabilities = values.unique(return_counts=True)[1] / values.numel()
    return float(-(probabilities * probabilities.log2()).sum())
