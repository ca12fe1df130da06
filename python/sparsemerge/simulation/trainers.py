"""Stands in for one member's `sparsemerge-train`: turns each task into a job, and submits the job's result."""

import dataclasses
from pathlib import Path

from sparsemerge.agent.tensor_files import read_tensor
from sparsemerge.simulation.agents import SimulatedAgent
from sparsemerge.simulation.clock import MemberClock, RelativeCosts, StepSchedule
from sparsemerge.simulation.dataset import Examples
from sparsemerge.simulation.local_training import MemberTensors, TrainingJob, TrainingResult
from sparsemerge.simulation.options import TASK_TYPES, SimulationOptions
from sparsemerge.simulation.privacy import PrivateMember
from sparsemerge.training.step_size import RateController, StepSizes


class SimulatedTrainer:
    """Holds what a member keeps between rounds, apart from its tensors. `step_count` is the total of the run."""

    def __init__(
        self,
        agent: SimulatedAgent,
        options: SimulationOptions,
        train: Examples,
        costs: RelativeCosts,
        tensors: MemberTensors,
    ) -> None:
        self.agent = agent
        self.clock = MemberClock((options.step_seconds or 0) / agent.member.speed, costs)
        self.step_count = 0
        self._tensors = tensors
        self._options = options
        self._controller = RateController(task_type=TASK_TYPES[options.task], parameter_count=len(tensors.adapter))
        self._private_member = PrivateMember(options, train, agent)
        self._last_round = 0

    def create_job(self, seconds: float, arrival_seconds: float | None) -> TrainingJob:
        """Returns the job of the agent's task. The times are from RunClock.start_round."""
        member, task, options = self.agent.member, self.agent.task, self._options
        assert task is not None
        if arrival_seconds and self._last_round != task.round - 1:
            arrival_seconds = 0  # A member that was suspended or away has waited for its task.
        self._last_round = task.round

        schedule = StepSchedule(member.step_count)
        if options.step_seconds:
            schedule = self.clock.plan_steps(seconds, arrival_seconds)
        self.step_count += schedule.step_count
        privacy = self._private_member.start_round(task, schedule.step_count) if task.privacy else None
        if privacy and schedule.step_count:
            schedule = dataclasses.replace(schedule, step_count=privacy.plan.step_count)

        attack = options.attack if member.is_hostile and task.round >= options.attack_start_round else None
        # An attacker's residual is amplified, so the start point that its agent derives from it is useless.
        start_path = Path((task.preview_path or task.version_path) if attack else task.start_path)
        return TrainingJob(
            member,
            task.round,
            schedule,
            self._controller,
            StepSizes.from_task(task, privacy.learning_rate if privacy else None),
            start_path,
            Path(task.result_path),
            schedule.has_overlap and task.overlap_seconds > 0 and not attack,
            attack,
            privacy,
        )

    def submit_delta(self, job: TrainingJob, result: TrainingResult) -> None:
        """Submits the delta that a worker has written, and keeps the member's state for the next round."""
        task = self.agent.task
        assert task is not None
        self._controller = result.controller
        self.clock.charge_probes(result.pass_count)
        if job.schedule.step_count and result.controller.shrinkage_strength:
            self.clock.charge_shrinkage()
        self.agent.submit_delta(
            task,
            job.schedule.step_count,
            scale=result.scale,
            data_weight=result.controller.data_weight,
            step_seconds=0 if job.privacy else self.clock.step_seconds,
        )
        if job.schedule.submits_before_start:  # The agent has rewritten the file to include the delta.
            read_tensor(job.start_path, self._tensors.pending_start)
