"""Baselines that average all honest members in every round, with the sparse arm's data and local steps."""

import dataclasses
from typing import Any

import torch

from sparsemerge.agent.tensor_files import read_tensor, write_tensor
from sparsemerge.simulation.clock import BaselineSchedule
from sparsemerge.simulation.experiment import Experiment, LearningCurve
from sparsemerge.simulation.local_training import TrainingJob
from sparsemerge.simulation.options import CENTRALIZED_NAMES, WHITENED_NAMES, SimulationOptions
from sparsemerge.simulation.quantization import TwoBitChannel
from sparsemerge.training.step_size import ROUND_ADAM_BETAS, RateController, StepSizes


@dataclasses.dataclass(frozen=True)
class BaselineSettings:
    """The server applies `server_step` times the Nesterov step, with linear warm-up and annealing.

    With a `local_divergence`, members lower their rate from `learning_rate` to keep that limit, as in a run.

    With overlap, a member continues from a prediction of the version in transfer: the server's step for `eager_factor`
    times the previous average, plus `own_delta_factor` times its own delta. Its change moves to the version on arrival.
    """

    learning_rate: float
    server_step: float
    momentum: float
    anneal_fraction: float
    warmup_rounds: int
    local_divergence: float = 0.0
    adam_beta1: float = 0.8
    adam_beta2: float = 0.99
    own_delta_factor: float = 1.0
    # Off, because 0.3 gained at most 0.001 and 1 diverged. Try it in a new search (journal/diloco-on-the-clock.md).
    eager_factor: float = 0.0

    def compute_server_step(self, round_number: float, round_count: int) -> float:
        """Returns `server_step` after warm-up and annealing."""
        remaining_fraction = 1 - (round_number - 1) / round_count
        anneal = min(1.0, remaining_fraction / self.anneal_fraction) if self.anneal_fraction else 1.0
        return self.server_step * min(1.0, round_number / (self.warmup_rounds + 1)) * anneal


# Tuned on the validation split of CUAD with the default base model and local steps (journal/learning-baselines.md).
# Any other workload needs its own search through the --baseline-* flags.
DEFAULT_SETTINGS = {
    "dense": BaselineSettings(0.011, server_step=2.0, momentum=0.0, anneal_fraction=0.2, warmup_rounds=4),
    "diloco": BaselineSettings(0.006, server_step=0.9, momentum=0.85, anneal_fraction=0.4, warmup_rounds=4),
    "dense-whitened": BaselineSettings(0.0015, 2.0, 0.0, 0.2, 1, 0.1, *ROUND_ADAM_BETAS),
    # This rate only starts a search: the best one was half of it on one model, and 6 times it on another.
    **dict.fromkeys(CENTRALIZED_NAMES, BaselineSettings(0.001, 1.0, 0.0, 0.8, 2, adam_beta1=0.9)),
}
# DEFAULT_SETTINGS were tuned at 200 members, and SMALL_DENSE_SETTINGS at 20.
SMALL_MEMBER_COUNT = 64
SMALL_DENSE_SETTINGS = BaselineSettings(0.004, server_step=1.7, momentum=0.0, anneal_fraction=0.4, warmup_rounds=4)
CLASSIFICATION_LEARNING_RATE = 0.001


def get_baseline_settings(name: str, options: SimulationOptions) -> BaselineSettings:
    """Returns the baseline's defaults with the --baseline-* overrides."""
    defaults = DEFAULT_SETTINGS["diloco" if name.startswith("diloco") else name]
    if options.task == "classification" and name not in WHITENED_NAMES:
        defaults = dataclasses.replace(defaults, learning_rate=CLASSIFICATION_LEARNING_RATE, anneal_fraction=0.4)
    elif name == "dense" and options.members < SMALL_MEMBER_COUNT:
        defaults = SMALL_DENSE_SETTINGS
    values = {field.name: getattr(options, f"baseline_{field.name}") for field in dataclasses.fields(BaselineSettings)}
    return dataclasses.replace(defaults, **{key: value for key, value in values.items() if value is not None})


def compute_member_weights(experiment: Experiment, name: str) -> dict[int, float]:
    """Returns each honest member's share of the average, by member index."""
    has_equal_weights = experiment.options.baseline_equal_weights or name == "dense-whitened"
    honest = [member for member in experiment.members if not member.is_hostile]
    weights = {member.index: 1 if has_equal_weights else member.contract_count for member in honest}
    total_weight = sum(weights.values())
    return {index: weight / total_weight for index, weight in weights.items()}


def run_baseline(experiment: Experiment, name: str) -> dict[str, Any]:
    """Trains one baseline and returns its part of the report."""
    settings = get_baseline_settings(name, experiment.options)
    schedule = BaselineSchedule.from_options(experiment.options, has_overlap=name == "diloco-overlap")
    members = [member for member in experiment.local_members if not member.is_hostile]
    weights = compute_member_weights(experiment, name)
    sizes = StepSizes(settings.learning_rate, settings.local_divergence)
    controllers = {member.index: RateController() for member in members}
    version = experiment.initial_values.clone()
    velocity, average, delta = (torch.zeros_like(version) for _ in range(3))
    version_path = experiment.directory / "baseline.f32"
    write_tensor(version_path, version)
    experiment.workers.reset_members()
    curve = LearningCurve(experiment, name, schedule.round_count)
    is_quantized = name == "diloco-2bit"
    uploads, download = {member.index: TwoBitChannel() for member in members}, TwoBitChannel()

    for round_number in range(1, schedule.round_count + 1):
        jobs = [
            TrainingJob(
                member,
                round_number,
                schedule.plan_steps(member, round_number),
                controllers[member.index],
                sizes,
                version_path,
                version_path.with_stem(member.name),
                adam_betas=(settings.adam_beta1, settings.adam_beta2),
            )
            for member in members
        ]
        controllers = {index: result.controller for index, result in experiment.workers.train_members(jobs).items()}

        server_step = settings.compute_server_step(round_number, schedule.round_count)
        average_factor = server_step * (1 + settings.momentum)
        # This part of the Nesterov step does not depend on the round's deltas, so members know it before the transfers.
        version.add_(velocity.mul_(settings.momentum), alpha=server_step * settings.momentum)
        prediction = version.add(average, alpha=average_factor * settings.eager_factor)
        average.zero_()
        for job in jobs:
            read_tensor(job.result_path, delta)
            if schedule.has_overlap:
                own_factor = settings.own_delta_factor * server_step / settings.server_step
                torch.add(prediction, delta, alpha=own_factor, out=experiment.workers.get_tensors(job.member).adapter)
            if is_quantized:
                uploads[job.member.index].quantize_delta(delta)
            average.add_(delta, alpha=weights[job.member.index])
            job.result_path.unlink()
        experiment.machines.sum_tensor(average)
        if is_quantized:
            download.quantize_delta(average)
        velocity.add_(average)
        write_tensor(version_path, version.add_(average, alpha=average_factor))
        step_count = int(experiment.machines.sum_number(sum(job.schedule.step_count for job in jobs)))
        curve.record_round(version_path, round_number == schedule.round_count, step_count=step_count)

    return {
        **curve.summarize_arm(version_path),
        "modeled_seconds": schedule.round_count * schedule.round_seconds or None,
        "settings": dataclasses.asdict(settings),
    }
