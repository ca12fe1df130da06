"""The round loop of the dense and sparse arms."""

import math
from pathlib import Path

import torch
from torch import Tensor

from research.exchange import SparseExchange, compute_entropy
from research.experiment import Experiment
from research.model import BatchedModel, Bundle
from research.training import Trainers

EVALUATION_COUNT = 5
DIVERGED_LOSS = 7.0


def run_experiment(experiment: Experiment, bundle: Bundle) -> dict[str, object]:
    """Return the validation losses and the other measurements of one run."""
    torch.manual_seed(experiment.seed)
    model = BatchedModel(bundle, experiment.rank)
    version = model.create_adapter()
    trainers = Trainers(experiment, bundle, model)
    weights = trainers.sizes**experiment.weight_power
    exchange = None if experiment.dense else SparseExchange(experiment, weights, model.sizes)
    average, velocity, published = version.clone(), torch.zeros_like(version), torch.zeros_like(version)
    filtered = torch.zeros_like(trainers.adapters) if experiment.local_momentum else None
    relative_steps = (trainers.step_counts / trainers.step_counts.mean()).to(version.device)[:, None]
    losses, delta_sizes, download_bits = [trainers.compute_validation_loss(version)], [], []

    for round_index in range(experiment.rounds):
        deltas = _train_members(trainers, exchange, version.lerp(average, experiment.lag), published)
        if experiment.normalize_power:
            deltas /= relative_steps**experiment.normalize_power
        if filtered is not None:
            deltas = filtered.lerp_(deltas, 1 - experiment.local_momentum)
        anneal = _compute_anneal(experiment, round_index)
        if exchange is None:
            merged = experiment.gain * anneal * (weights / weights.sum()) @ deltas
        else:
            if experiment.anneal_residual and round_index:
                exchange.residuals *= anneal / _compute_anneal(experiment, round_index - 1)
            merged = exchange.merge_round(deltas, experiment.gain * anneal, round_index)
        delta_size = float(merged.norm()) / math.sqrt(len(merged))
        delta_sizes.append(round(delta_size, 5))
        if experiment.delta_limit and delta_size > experiment.delta_limit * anneal:
            merged *= experiment.delta_limit * anneal / delta_size
        velocity = experiment.momentum * velocity + merged
        published = merged + experiment.momentum * velocity
        version = version + published
        average.lerp_(version, 1 - experiment.lag_decay)

        if (round_index + 1) % max(1, experiment.rounds // EVALUATION_COUNT) == 0:
            losses.append(trainers.compute_validation_loss(version))
            if exchange is not None:
                download_bits.append(round(compute_entropy(exchange.sums), 2))
                if experiment.delta_directory:
                    path = Path(experiment.delta_directory) / f"sums-{round_index + 1}.int16"
                    exchange.sums.short().cpu().numpy().tofile(path)
            if not losses[-1] < DIVERGED_LOSS:
                break

    result: dict[str, object] = {"losses": [round(loss, 4) for loss in losses], "delta_sizes": delta_sizes[1::4]}
    if exchange is not None:
        result["download_bits"] = download_bits
        if experiment.record_scores:
            result["scores"] = exchange.scores
    return result


def _train_members(trainers: Trainers, exchange: SparseExchange | None, start: Tensor, published: Tensor) -> Tensor:
    """Return the local deltas, in the storage of trainers.adapters."""
    experiment = trainers.experiment
    trainers.adapters.copy_(start - published if experiment.delay else start)
    if exchange is not None:
        trainers.adapters.add_(exchange.residuals, alpha=experiment.step_ahead / experiment.gain)
    trainers.train_round(published)
    if exchange is not None:
        trainers.adapters.sub_(exchange.residuals, alpha=experiment.step_ahead / experiment.gain)
    return trainers.adapters.sub_(start)


def _compute_anneal(experiment: Experiment, round_index: int) -> float:
    warmup = min(1.0, (round_index + 1) / (experiment.warmup_rounds + 1))
    if not experiment.anneal_fraction:
        return warmup
    return min(warmup, (1 - round_index / experiment.rounds) / experiment.anneal_fraction)
