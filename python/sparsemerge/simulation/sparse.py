"""The product's arm of a simulation: every delta passes through a real agent and a real cluster."""

import contextlib
import dataclasses
import logging
import os
import shutil
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import torch

from sparsemerge.agent.binary import stop_process
from sparsemerge.agent.client import Task
from sparsemerge.errors import SparsemergeError
from sparsemerge.simulation.agents import POLL_INTERVAL_SECONDS, VERSION_TIMEOUT_SECONDS, SimulatedAgent
from sparsemerge.simulation.canaries import CanaryAudit
from sparsemerge.simulation.clock import RelativeCosts, RunClock
from sparsemerge.simulation.cluster import Cluster, open_cluster
from sparsemerge.simulation.experiment import Experiment, LearningCurve
from sparsemerge.simulation.local_training import TrainingJob, TrainingResult
from sparsemerge.simulation.population import SimulatedMember, compute_member_losses
from sparsemerge.simulation.trainers import SimulatedTrainer
from sparsemerge.training.coordinate_map import FILE_NAME, count_preconditioner_bytes
from sparsemerge.training.step_size import LARGEST_DIVERGENCE

logger = logging.getLogger(__name__)


def run_sparse_arm(
    experiment: Experiment, adapter_directory: Path, base_losses: np.ndarray, audit: CanaryAudit | None
) -> dict[str, Any]:
    """Trains through the cluster and returns this arm's part of the report.

    `base_losses` holds the initial loss of each validation example.
    """
    options, machines = experiment.options, experiment.machines
    log_directory = (options.output_directory or experiment.directory) / "logs"
    log_directory.mkdir()
    map_path = adapter_directory / FILE_NAME
    map_sizes = (map_path.stat().st_size, count_preconditioner_bytes(map_path)) if map_path.exists() else (0, 0)
    clock = RunClock(options, len(experiment.initial_values), *map_sizes)
    with contextlib.ExitStack() as stack:
        cluster, invitations = None, None
        if machines.index == 0:
            cluster = stack.enter_context(open_cluster(options, experiment.directory / "cluster", log_directory))
            invitations = cluster.invite_members(experiment.members, experiment.directory / "members.csv")
            cluster.create_run(options, adapter_directory, clock)
        invitations = machines.broadcast_json(invitations)
        os.environ.setdefault("GOMAXPROCS", "1")  # Many agents with a thread per core need twice the CPU time.
        threads = stack.enter_context(ThreadPoolExecutor(2 * experiment.workers.worker_count))

        def start_member(member: SimulatedMember) -> SimulatedAgent:
            agent = SimulatedAgent(member, invitations[member.name], experiment.directory, log_directory)
            stack.callback(stop_process, agent.process)
            return agent

        agents = list(threads.map(start_member, experiment.local_members))
        logger.info("%d agents are running on this machine", len(agents))
        costs = experiment.workers.count_relative_costs() if options.step_seconds else RelativeCosts()
        trainers = [
            SimulatedTrainer(
                agent, options, experiment.dataset.train, costs, experiment.workers.get_tensors(agent.member)
            )
            for agent in agents
        ]
        result = _SparseRun(experiment, cluster, clock, trainers, threads, base_losses, audit).run_rounds()
        if cluster and options.output_directory:
            cluster.run_command("export", options.output_directory / "adapter", "--last")
        return result


@dataclasses.dataclass
class _SparseRun:
    """Rounds in lockstep: all members take the round's steps, and then all submit their deltas."""

    experiment: Experiment
    cluster: Cluster | None
    clock: RunClock
    trainers: list[SimulatedTrainer]
    threads: ThreadPoolExecutor
    base_losses: np.ndarray
    audit: CanaryAudit | None

    @property
    def agents(self) -> list[SimulatedAgent]:
        return [trainer.agent for trainer in self.trainers]

    def run_rounds(self) -> dict[str, Any]:
        experiment, options = self.experiment, self.experiment.options
        status = self._wait_for_version(0)
        divergence = self._load_version(status)
        self._report_evaluations(self.base_losses)  # The cluster compares each version with version 0.
        curve = LearningCurve(experiment, "sparse", None if options.duration_seconds else options.rounds)
        limited_names: set[str] = set()
        while (run := status["runs"][-1])["state"] != "finished":
            version = run["version"]
            if self.cluster and options.duration_seconds:
                self.cluster.set_remaining_seconds(run, options.duration_seconds - self.clock.elapsed_seconds)
            self._change_shifts(status)
            fields = self._run_round(run["round"]["descriptor"])
            status = self._wait_for_version(version + 1)
            previous_divergence, divergence = divergence, self._load_version(status)
            limited_names |= {member["name"] for member in status["members"] if member.get("weight_limited")}
            publication = status["runs"][-1]["last_publication"]
            download_byte_count = publication.get("preview_bytes", publication["delta_bytes"])
            self.clock.finish_round(publication["upload_bytes_max"], download_byte_count)
            losses = curve.record_round(
                experiment.final_path,
                status["runs"][-1]["state"] == "finished",
                modeled_seconds=self.clock.elapsed_seconds,
                **fields,
                version_divergence=previous_divergence,
                **{key: publication[key] for key in ("saved_count", "scale", "upload_bytes_max", "delta_bytes")},
                download_bytes=download_byte_count,
                pause_count=status["pause_count"],
                suspended_count=sum(member["state"] == "suspended" for member in status["members"]),
                weight_limited_count=sum(member.get("weight_limited", False) for member in status["members"]),
            )
            if losses is not None:
                self._report_evaluations(losses)
        summary = {**curve.summarize_arm(experiment.final_path), **self._sum_over_members()}
        return {**summary, "status": status, "weight_limited_members": sorted(limited_names)}

    def _change_shifts(self, status: dict[str, Any]) -> None:
        """Members leave in their first round away, and rejoin in their last, to be in the next roster."""
        version, deadline = status["runs"][-1]["version"], time.monotonic() + VERSION_TIMEOUT_SECONDS
        members = [member for member in self.experiment.members if member.shift_rounds]
        expected = {member.name: member.is_away(version + 1) and member.is_away(version + 2) for member in members}
        while True:
            actual = {member["name"]: member.get("away", False) for member in status["members"]}
            if not (names := {name for name in expected if actual[name] != expected[name]}):
                return
            if time.monotonic() > deadline:
                raise SparsemergeError(f"{min(names)} has not changed its shift in {VERSION_TIMEOUT_SECONDS} s")
            agents = [agent for agent in self.agents if agent.member.name in names]
            list(self.threads.map(lambda agent: agent.request_attendance(expected[agent.member.name]), agents))
            time.sleep(POLL_INTERVAL_SECONDS)
            status = self._wait_for_version(version)

    def _run_round(self, descriptor: dict[str, Any]) -> dict[str, Any]:
        """Trains and submits. Returns fields of the curve, whose step sizes are medians over this machine's members."""
        start_time = time.monotonic()
        # As in the trainer, rounds that are private or limited by a step count are blocking.
        has_overlap = descriptor.get("overlap", False) and not descriptor["local_steps"] and "privacy" not in descriptor
        times = self.clock.start_round(descriptor["training_seconds"], has_overlap)
        trainers = [trainer for trainer in self.trainers if trainer.agent.task]
        previous_step_count = sum(trainer.step_count for trainer in trainers)
        jobs = {trainer: trainer.create_job(*times) for trainer in trainers}
        if self.clock.preconditioner_seconds:
            jobs = {trainer: dataclasses.replace(job, has_preconditioner=False) for trainer, job in jobs.items()}
        results = self.experiment.workers.train_members(list(jobs.values()))
        step_count = sum(trainer.step_count for trainer in trainers) - previous_step_count
        local_divergences = [result.divergence for result in results.values() if result.divergence]
        controllers = [dataclasses.replace(job.controller, sizes=job.sizes) for job in jobs.values()]
        fields = {
            "training_seconds": round(time.monotonic() - start_time, 2),
            "step_count": int(self.experiment.machines.sum_number(step_count)),
            "gain": descriptor["plan"]["gain"],
            "learning_rate": statistics.median(controller.learning_rate for controller in controllers),
            "local_divergence": statistics.median(local_divergences or [0]),
        }
        if multipliers := [job.privacy.plan.noise_multiplier for job in jobs.values() if job.privacy]:
            fields["noise_multiplier"] = statistics.median(multipliers)
        self._submit_deltas(jobs, results, descriptor["round"])
        return fields

    def _submit_deltas(
        self, jobs: dict[SimulatedTrainer, TrainingJob], results: dict[int, TrainingResult], round_number: int
    ) -> None:
        """Attackers go first, and the others in random order. The cluster decides who is saved."""

        def submit_delta(trainer: SimulatedTrainer) -> None:
            trainer.submit_delta(jobs[trainer], results[trainer.agent.member.index])
            if self.audit:
                self.audit.score_update(trainer.agent)

        list(self.threads.map(submit_delta, [trainer for trainer, job in jobs.items() if job.attack]))
        self.experiment.machines.sum_number(0)
        honest = [trainer for trainer, job in jobs.items() if not job.attack]
        order = np.random.default_rng([self.experiment.options.seed, round_number]).permutation(len(honest))
        list(self.threads.map(submit_delta, [honest[index] for index in order]))

    def _sum_over_members(self) -> dict[str, Any]:
        """Returns each member's steps, and the mean time that a member has spent on what baselines do not need."""
        names = "probe_seconds", "map_multiplication_seconds", "shrinkage_seconds"
        totals = torch.zeros(len(self.experiment.members), 1 + len(names), dtype=torch.float64)
        for trainer in self.trainers:
            values = trainer.step_count, *(getattr(trainer.clock, name) for name in names)
            totals[trainer.agent.member.index] = totals.new_tensor(values)
        step_counts, *seconds = self.experiment.machines.sum_tensor(totals).T
        charges = {name: column.mean().item() for name, column in zip(names, seconds, strict=True)}
        charges["map_download_seconds"] = self.clock.map_download_seconds
        charges["preconditioner_download_seconds"] = self.clock.preconditioner_download_seconds
        return {"step_counts": step_counts.long().tolist(), "charges": charges}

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

    def _load_version(self, status: dict[str, Any]) -> float:
        """Waits until each local agent is suspended, away or holds the status's version, and copies that to final_path.

        Before the last version, that is its preview. Returns its divergence from the previous one.
        """
        suspended_names = {member["name"] for member in status["members"] if member["state"] == "suspended"}
        version = status["runs"][-1]["version"]

        def update_task(agent: SimulatedAgent) -> Task | None:
            if agent.member.name in suspended_names or agent.member.is_away(version + 1):
                agent.task = None
            else:
                agent.wait_for_task(version)
            return agent.task

        tasks = filter(None, self.threads.map(update_task, self.agents))
        if (task := next(tasks, None)) is None:
            raise SparsemergeError(f"all members on {os.uname().nodename} are suspended or away; use fewer machines")
        path, final_path = Path(task.preview_path or task.version_path), self.experiment.final_path
        divergence = self.experiment.workers.measure_divergence(final_path, path) if task.version else 0.0
        shutil.copyfile(path, final_path)
        list(tasks)
        return max(0.0, float(np.fmin(divergence, LARGEST_DIVERGENCE)))

    def _report_evaluations(self, losses: np.ndarray) -> None:
        dataset, members = self.experiment.dataset, [agent.member for agent in self.agents]
        member_losses = compute_member_losses(members, dataset.train, dataset.validation, losses)
        base_losses = compute_member_losses(members, dataset.train, dataset.validation, self.base_losses)

        def report_evaluation(agent: SimulatedAgent, loss: float, base_loss: float) -> None:
            if agent.task and not agent.task.privacy and np.isfinite(loss):
                agent.client.report_evaluation(agent.task, loss, base_loss)

        list(self.threads.map(report_evaluation, self.agents, member_losses, base_losses))
