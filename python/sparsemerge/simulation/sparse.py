"""The product's arm of a simulation: every delta passes through a real agent and a real cluster."""

import contextlib
import logging
import os
import shutil
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from sparsemerge.agent.binary import stop_process
from sparsemerge.agent.client import Task
from sparsemerge.errors import SparsemergeError
from sparsemerge.simulation.agents import POLL_INTERVAL_SECONDS, VERSION_TIMEOUT_SECONDS, SimulatedAgent
from sparsemerge.simulation.attacks import FALSE_REPORTS
from sparsemerge.simulation.canaries import CanaryAudit
from sparsemerge.simulation.cluster import Cluster, open_cluster
from sparsemerge.simulation.experiment import Experiment, LearningCurve
from sparsemerge.simulation.population import SimulatedMember, compute_member_losses
from sparsemerge.simulation.privacy import PrivateSampling
from sparsemerge.simulation.workers import TrainingJob
from sparsemerge.training.step_size import RateController, compute_hand_over_factor

logger = logging.getLogger(__name__)

# Stands for a divergence that is not finite.
MAXIMUM_DIVERGENCE_REPORT = 1e30


def run_sparse_arm(
    experiment: Experiment, adapter_directory: Path, base_losses: np.ndarray, audit: CanaryAudit | None
) -> dict[str, Any]:
    """Trains through the cluster and returns this arm's part of the report.

    `base_losses` holds the initial loss of each validation example.
    """
    options, machines = experiment.options, experiment.machines
    log_directory = (options.output_directory or experiment.directory) / "logs"
    log_directory.mkdir()
    with contextlib.ExitStack() as stack:
        cluster, invitations = None, None
        if machines.index == 0:
            cluster = stack.enter_context(open_cluster(options, experiment.directory / "cluster", log_directory))
            invitations = cluster.invite_members(experiment.members, experiment.directory / "members.csv")
            cluster.create_run(options, adapter_directory)
        invitations = machines.broadcast_json(invitations)
        threads = stack.enter_context(ThreadPoolExecutor(2 * experiment.workers.worker_count))

        def start_member(member: SimulatedMember) -> SimulatedAgent:
            agent = SimulatedAgent(member, invitations[member.name], experiment.directory, log_directory)
            stack.callback(stop_process, agent.process)
            return agent

        agents = list(threads.map(start_member, experiment.local_members))
        logger.info("%d agents are running on this machine", len(agents))
        result = _SparseRun(experiment, cluster, agents, threads, base_losses, audit).run_rounds()
        if cluster and options.output_directory:
            cluster.run_command("export", options.output_directory / "adapter")
        return result


class _SparseRun:
    """Rounds in lockstep: all members train on the same version, and then all hand over their deltas."""

    def __init__(
        self,
        experiment: Experiment,
        cluster: Cluster | None,
        agents: list[SimulatedAgent],
        threads: ThreadPoolExecutor,
        base_losses: np.ndarray,
        audit: CanaryAudit | None,
    ) -> None:
        self.experiment = experiment
        self.cluster = cluster
        self.agents = agents
        self.threads = threads
        self.base_losses = base_losses
        self.audit = audit
        self.previous_path = experiment.directory / "previous.f32"
        self.controllers = {agent.member.index: RateController() for agent in agents}

    def run_rounds(self) -> dict[str, Any]:
        experiment = self.experiment
        status = self._wait_for_version(0)
        version_path = self._wait_for_tasks(status)
        shutil.copyfile(version_path, self.previous_path)
        curve = LearningCurve(experiment, "sparse", experiment.options.rounds)
        for round_number in curve.iterate_rounds():
            start_time = time.monotonic()
            jobs = {agent: self._create_job(agent.member, agent.task) for agent in self.agents if agent.task}
            gain = status["runs"][-1]["round"]["descriptor"]["plan"]["gain"]
            step_sizes = {"gain": gain, **self._train_members(list(jobs.values()), version_path)}
            step_count = experiment.machines.sum_number(sum(job.member.step_count for job in jobs.values()))
            training_seconds = time.monotonic() - start_time
            self._submit_deltas(jobs, round_number, step_sizes["version_divergence"])
            status = self._wait_for_version(round_number)
            version_path = self._wait_for_tasks(status)

            publication = status["runs"][-1]["last_publication"]
            losses = curve.record_round(
                round_number,
                version_path,
                training_seconds=round(training_seconds, 2),
                step_count=int(step_count),
                **{key: publication[key] for key in ("saved_count", "scale", "upload_bytes_max", "delta_bytes")},
                **step_sizes,
                pause_count=status["pause_count"],
                suspended_count=sum(member["state"] == "suspended" for member in status["members"]),
                weight_limited_count=sum(member.get("weight_limited", False) for member in status["members"]),
            )
            if losses is not None:
                self._report_evaluations(losses)
        shutil.copyfile(version_path, experiment.final_path)
        return {
            **experiment.evaluate_test_split(version_path),
            "validation_loss": curve.points[-1]["validation_loss"],
            "curve": curve.points,
            "status": status,
        }

    def _train_members(self, jobs: list[TrainingJob], version_path: Path) -> dict[str, float]:
        """Returns this machine's median step sizes, and the version's divergence, which is the same for all members."""
        measurement = self.experiment.workers.measure_divergence(self.previous_path, version_path)
        results = self.experiment.workers.train_members(jobs)
        self.controllers |= {index: result.controller for index, result in results.items()}
        version_divergence = max(0.0, float(np.fmin(measurement.result(), MAXIMUM_DIVERGENCE_REPORT)))
        shutil.copyfile(version_path, self.previous_path)
        local_divergences = [result.divergence for result in results.values() if result.divergence]
        return {
            "learning_rate": statistics.median(job.controller.learning_rate for job in jobs),
            "local_divergence": statistics.median(local_divergences or [0]),
            "version_divergence": version_divergence,
        }

    def _is_attacking(self, member: SimulatedMember, round_number: int) -> bool:
        return member.is_hostile and round_number >= self.experiment.options.attack_start_round

    def _create_job(self, member: SimulatedMember, task: Task) -> TrainingJob:
        attack = self.experiment.options.attack if self._is_attacking(member, task.round) else None
        # An attacker's residual is amplified, so the start point that its agent derives from it is useless.
        start_path = task.version_path if attack and attack not in FALSE_REPORTS else task.start_path
        controller = self.controllers[member.index]
        options, train = self.experiment.options, self.experiment.dataset.train
        privacy = PrivateSampling.plan_steps(options, train, member, task.privacy) if task.privacy else None
        learning_rate = privacy.get_learning_rate(task, options.sequence_length) if privacy else task.learning_rate
        controller.start_round(learning_rate, task.local_divergence, task.divergence_per_token, task.gain)
        return TrainingJob(
            member,
            task.round,
            member.step_count,
            0,
            controller,
            Path(start_path),
            Path(task.result_path),
            attack,
            privacy,
        )

    def _submit_deltas(
        self, jobs: dict[SimulatedAgent, TrainingJob], round_number: int, version_divergence: float
    ) -> None:
        """Attackers go first, and the others in random order. The cluster decides who is saved."""

        def submit_delta(agent: SimulatedAgent) -> None:
            assert agent.task is not None
            factor = compute_hand_over_factor(version_divergence, agent.task.version_divergence)
            if factor < 1 and not jobs[agent].attack:
                np.memmap(agent.task.result_path, np.float32, "r+")[:] *= factor
            report = FALSE_REPORTS.get(jobs[agent].attack or "", version_divergence)
            agent.client.submit_delta(
                agent.task, agent.member.step_count, report if agent.task.version_divergence else 0
            )
            if self.audit:
                self.audit.score_update(agent)

        list(self.threads.map(submit_delta, [agent for agent, job in jobs.items() if job.attack]))
        self.experiment.machines.sum_number(0)
        honest = [agent for agent, job in jobs.items() if not job.attack]
        order = np.random.default_rng([self.experiment.options.seed, round_number]).permutation(len(honest))
        list(self.threads.map(submit_delta, [honest[index] for index in order]))

    def _wait_for_version(self, version: int) -> dict[str, Any]:
        """Returns the cluster's status once members can train on `version`, or it is the last."""
        machines, deadline = self.experiment.machines, time.monotonic() + VERSION_TIMEOUT_SECONDS
        while not (status := machines.broadcast_json(self.cluster and self.cluster.poll_version(version))):
            for agent in self.agents:
                agent.check_process()
            if time.monotonic() > deadline:
                raise SparsemergeError(
                    f"the cluster has not published version {version} in {VERSION_TIMEOUT_SECONDS} s"
                )
            time.sleep(POLL_INTERVAL_SECONDS)
        return status

    def _wait_for_tasks(self, status: dict[str, Any]) -> Path:
        """Returns the path of the status's version once every local agent that is not suspended holds it."""
        suspended_names = {member["name"] for member in status["members"] if member["state"] == "suspended"}

        def update_task(agent: SimulatedAgent) -> None:
            if agent.member.name in suspended_names:
                agent.task = None
            else:
                agent.wait_for_task(status["runs"][-1]["version"])

        list(self.threads.map(update_task, self.agents))
        task = next((agent.task for agent in self.agents if agent.task), None)
        if task is None:
            raise SparsemergeError(f"all members on {os.uname().nodename} are suspended; use fewer machines")
        return Path(task.version_path)

    def _report_evaluations(self, losses: np.ndarray) -> None:
        dataset, members = self.experiment.dataset, [agent.member for agent in self.agents]
        member_losses = compute_member_losses(members, dataset.train, dataset.validation, losses)
        base_losses = compute_member_losses(members, dataset.train, dataset.validation, self.base_losses)
        for agent, loss, base_loss in zip(self.agents, member_losses, base_losses, strict=True):
            if agent.task and not agent.task.privacy and np.isfinite(loss):
                agent.client.report_evaluation(agent.task, loss, base_loss)
