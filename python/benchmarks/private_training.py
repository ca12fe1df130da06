"""Times `sparsemerge-train` with and without privacy, as the only member of a real cluster. The runs alternate.

OMP_NUM_THREADS sets the thread count.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

from sparsemerge.agent.binary import stop_process
from sparsemerge.documents.sample_contracts import write_contracts

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from consortium import Consortium

CONTRACT_COUNT = 600


def measure_run(directory: Path, epsilon: float, local_steps: int) -> dict[str, float]:
    """Returns the figures of the second round, and the peak memory. An `epsilon` of 0 means no privacy."""
    consortium = Consortium(Path(tempfile.mkdtemp(dir=directory)))
    consortium.start_cluster()
    member_directory = consortium.enroll_member("firm")
    consortium.create_run(directory / "initial", rounds=2, local_steps=local_steps, **{"privacy.epsilon": epsilon})
    _, exit_status, usage = os.wait4(consortium.start_trainer("firm", directory / "contracts").pid, 0)
    stop_process(consortium.cluster)
    if exit_status:
        sys.exit(consortium.read_log("firm"))
    curves = EventAccumulator(str(next((member_directory / "tensorboard").iterdir()))).Reload()
    return {
        "ms per token": 1000 / curves.Scalars("train/tokens_per_second")[-1].value,
        "steps per round": curves.Scalars("train/steps")[-1].value,
        "GiB": usage.ru_maxrss / 2**20,
    }


def main() -> None:
    """Prints the median and range of each figure for each epsilon."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("base_model")
    parser.add_argument("--epsilons", nargs="+", type=float, default=[0, 3, 8])
    for name, default in {"rank": 32, "sequence-length": 128, "local-steps": 16, "repetitions": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    results: dict[float, list[dict[str, float]]] = {epsilon: [] for epsilon in arguments.epsilons}
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "contracts").mkdir()
        write_contracts(directory / "contracts", CONTRACT_COUNT)
        flags = [f"--base-model={arguments.base_model}", f"--output={directory / 'initial'}"]
        flags += [f"--rank={arguments.rank}", f"--sequence-length={arguments.sequence_length}"]
        subprocess.run(["sparsemerge-create-adapter", *flags], check=True)
        for epsilon in arguments.epsilons * arguments.repetitions:
            results[epsilon].append(measure_run(directory, epsilon, arguments.local_steps))
    for epsilon, runs in results.items():
        for unit in runs[0]:
            values = [run[unit] for run in runs]
            print(
                f"epsilon {epsilon:g}: {statistics.median(values):.3g} {unit} ({min(values):.3g} to {max(values):.3g})"
            )


if __name__ == "__main__":
    main()
