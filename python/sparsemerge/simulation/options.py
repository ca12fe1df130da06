"""The settings of a simulation."""

import dataclasses
from pathlib import Path
from typing import Any

from sparsemerge.documents.listing import Roots, list_roots
from sparsemerge.errors import SparsemergeError

ATTACK_NAMES = ("flip", "bounded-flip", "noise", "spike", "wide-spike", "empty", "inflate", "deflate")
CENTRALIZED_NAMES = ("centralized", "centralized-whitened")
BASELINE_NAMES = ("dense", "diloco", "diloco-2bit", "diloco-overlap", "dense-whitened", *CENTRALIZED_NAMES)
# These train in the run's coordinates, and the others on a plain adapter.
WHITENED_NAMES = ("dense-whitened", "centralized-whitened")
TASK_TYPES = {"language-modeling": "CAUSAL_LM", "classification": "SEQ_CLS"}


def define_option(default: Any, description: str, minimum: float | None = None, **parser_options: Any) -> Any:
    """Declares a field together with its command-line description."""
    return dataclasses.field(default=default, metadata={"help": description, "minimum": minimum, **parser_options})


@dataclasses.dataclass(frozen=True)
class SimulationOptions:
    """Each field is the `sparsemerge-simulate` flag of the same name."""

    data: Roots = define_option(
        None,
        "directory of contracts, or JSON Lines file; repeatable",
        type=Path,
        required=True,
        action="extend",
        nargs="+",
    )
    contract_limit: int | None = define_option(None, "read only this many contracts (default: all)", 1, type=int)
    cache_directory: Path | None = define_option(None, "keeps tokens and calibrations for later runs", type=Path)
    members: int = define_option(20, "member count", 1)
    rounds: int = define_option(40, "round count", 1)
    seed: int = define_option(0, "seed of member sizes, speeds, batches and the initial adapter", 0)
    task: str = define_option("language-modeling", "training objective", choices=tuple(TASK_TYPES))
    base_model: str = define_option("distilbert/distilgpt2", "Hugging Face model name or directory")
    rank: int = define_option(32, "LoRA rank, on all linear layers", 1)
    no_calibration: bool = define_option(False, "run without a coordinate map", action="store_true")

    local_steps: int = define_option(8, "steps per round of the fastest member", 1)
    step_seconds: float | None = define_option(
        None, "modeled time of one step of the fastest member; members take the steps that fit", 1e-3, type=float
    )
    duration_seconds: float | None = define_option(None, "modeled time of each arm, instead of --rounds", 1, type=float)
    compute_spread: float = define_option(4.0, "speed of the fastest member over that of the slowest", 1)
    size_spread: float = define_option(40.0, "data of the largest member over that of the smallest", 1)
    slow_large_members: bool = define_option(False, "a member with more data is slower", action="store_true")
    batch_size: int = define_option(1, "sequences per step", 1)
    sequence_length: int = define_option(64, "tokens per sequence", 2)
    evaluation_tokens: int = define_option(32768, "tokens evaluated per split", 1)
    evaluation_interval: int = define_option(5, "rounds between two points of the validation curve", 1)
    set: list[str] | None = define_option(
        None, "run setting, such as learning.gain=8; repeatable", action="append", metavar="KEY=VALUE"
    )

    hostile: float = define_option(0.0, "fraction of hostile members", 0)
    attack: str = define_option("flip", "behavior of the hostile members", choices=ATTACK_NAMES)
    attack_start_round: int = define_option(1, "first round in which they attack; they are honest before", 1)
    away: float = define_option(0.0, "fraction of members, all honest, that train in shifts; baselines ignore it", 0)
    shift_rounds: int = define_option(16, "rounds for which they are away, from round 2, and then present", 2)

    canaries: int | None = define_option(None, "measure leakage with this many canary contracts", 20, type=int)
    stand_in_contracts: int | None = define_option(
        None, "use the privacy noise of members with this many contracts; the run is then not private", 1, type=int
    )

    baseline: list[str] | None = define_option(
        None, "also train this baseline; repeatable", action="append", choices=(*BASELINE_NAMES, "alone")
    )
    baseline_only: bool = define_option(False, "train only the baselines, without a cluster", action="store_true")
    baseline_learning_rate: float | None = define_option(None, "overrides the baseline's AdamW rate", 0, type=float)
    baseline_server_step: float | None = define_option(None, "overrides its server step", 0, type=float)
    baseline_momentum: float | None = define_option(None, "overrides its server Nesterov momentum", 0, type=float)
    baseline_anneal_fraction: float | None = define_option(
        None, "overrides its annealed share of rounds", 0, type=float
    )
    baseline_warmup_rounds: int | None = define_option(None, "overrides its warm-up", 0, type=int)
    baseline_local_divergence: float | None = define_option(
        None, "overrides the set point of its learning rate; 0 fixes the rate", 0, type=float
    )
    baseline_adam_beta1: float | None = define_option(None, "overrides its AdamW beta1", 0, type=float)
    baseline_adam_beta2: float | None = define_option(None, "overrides its AdamW beta2", 0, type=float)
    baseline_own_delta_factor: float | None = define_option(
        None, "overrides the multiple of its delta that a member keeps during overlapped transfers", 0, type=float
    )
    baseline_eager_factor: float | None = define_option(
        None, "overrides the multiple of the last average that stands in for the one in transfer", 0, type=float
    )
    baseline_batch_size: int = define_option(8, "sequences per step of a centralized baseline", 1)
    baseline_tokens: int | None = define_option(
        None, "tokens of a centralized baseline (default: those of the run, or of dense averaging)", 1, type=int
    )
    baseline_equal_weights: bool = define_option(False, "baselines weigh all members equally", action="store_true")
    baseline_report: Path | None = define_option(None, "take the baselines from this earlier report", type=Path)

    workers: int | None = define_option(None, "training processes (default: one per core, or 4 per GPU)", 1, type=int)
    precision: str = define_option("auto", "dtype of the model", choices=("auto", "float32", "bfloat16"))
    work_directory: Path | None = define_option(None, "parent of the temporary directory, such as /dev/shm", type=Path)
    output_directory: Path | None = define_option(None, "keeps the adapter, the report and the logs here", type=Path)
    cluster: Path | None = define_option(None, "operator directory of a running cluster without members", type=Path)
    machine_count: int = define_option(1, "number of machines that run this command", 1)
    machine_index: int = define_option(0, "index of this machine; machine 0 runs the cluster and reports", 0)
    rendezvous: str | None = define_option(None, "address of machine 0", metavar="HOST:PORT")

    def __post_init__(self) -> None:
        for field in dataclasses.fields(self):
            value, minimum = getattr(self, field.name), field.metadata["minimum"]
            if value is not None and minimum is not None and not value >= minimum:
                raise SparsemergeError(f"--{field.name.replace('_', '-')} is {value}, expected at least {minimum}")
        if self.cache_directory and (paths := [path for path in list_roots(self.data) if not path.is_file()]):
            raise SparsemergeError(f"--cache-directory needs each --data to be a file, but one is {paths[0]}")
        if self.hostile >= 0.5:
            raise SparsemergeError(f"--hostile is {self.hostile}, expected less than 0.5")
        if self.away > 0.5:
            raise SparsemergeError(f"--away is {self.away}, expected at most 0.5")
        if not self.step_seconds and (self.duration_seconds or "diloco-overlap" in (self.baseline or [])):
            raise SparsemergeError("--duration-seconds and --baseline diloco-overlap need --step-seconds")
        if self.baseline_only and not self.baseline:
            raise SparsemergeError("--baseline-only needs --baseline, such as --baseline dense")
        if self.baseline_only and "alone" in (self.baseline or []):
            raise SparsemergeError("--baseline alone adapts the cluster's final version, so omit --baseline-only")
        for name in self.baseline or []:
            if self.no_calibration and name in WHITENED_NAMES:
                raise SparsemergeError(f"--baseline {name} needs a coordinate map, so omit --no-calibration")
        if not self.machine_index < self.machine_count <= self.members:
            raise SparsemergeError(
                f"expected --machine-index ({self.machine_index}) < --machine-count ({self.machine_count}) "
                f"<= --members ({self.members})"
            )
        if self.machine_count > 1 and not (self.rendezvous or "").rpartition(":")[2].isdigit():
            raise SparsemergeError(f"--rendezvous is {self.rendezvous}, expected HOST:PORT of machine 0")
        if self.output_directory and self.output_directory.exists() and any(self.output_directory.iterdir()):
            raise SparsemergeError(f"--output-directory {self.output_directory} is not empty; choose a new directory")
