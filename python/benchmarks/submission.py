"""Times what interrupts training in a pipelined round, beside one plain copy of the adapter.

Usage: python python/benchmarks/submission.py PARAMETER_COUNT [DIRECTORY]
"""

import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import torch
from peft import LoraConfig, get_peft_model

from sparsemerge.agent.tensor_files import write_tensors
from sparsemerge.training.adapter_change import AdapterChange
from sparsemerge.training.layout import AdapterLayout

WIDTH, RANK, REPETITION_COUNT = 4096, 64, 5


def create_layout(parameter_count: int) -> AdapterLayout:
    """Returns an adapter of about `parameter_count` parameters on a base whose layers share one weight."""
    layers = [torch.nn.Linear(WIDTH, WIDTH, False, "meta") for _ in range(parameter_count // (2 * WIDTH * RANK))]
    weight = torch.nn.Parameter(torch.empty(WIDTH, WIDTH))
    for layer in layers:
        layer.weight = weight
    return AdapterLayout(get_peft_model(torch.nn.Sequential(*layers), LoraConfig(r=RANK, target_modules=r"\d+")))


def main() -> None:
    """Prints the median and the range of each stage, in seconds."""
    layout = create_layout(int(sys.argv[1]))
    values, copy = torch.rand(layout.parameter_count), torch.zeros(layout.parameter_count)
    change = AdapterChange(layout.tensors)

    def submit_change(strength: float) -> None:
        with change.hold_change():
            change.rebase_change(start)
            change.compute_rms()
            if strength:
                change.shrink_singular_values(strength)
            write_tensors(result_path, change.take_levels(change.measure_level()))

    with tempfile.TemporaryDirectory(dir=sys.argv[2] if len(sys.argv) > 2 else None) as directory:
        result_path = Path(directory, "result")
        stages: dict[str, Callable[[], object]] = {
            "one copy": lambda: copy.copy_(values),
            "move to a start point": lambda: change.rebase_change(start),
            "move and submit": lambda: submit_change(0),
            "with shrinkage": lambda: submit_change(1),
        }
        print(f"{layout.parameter_count} parameters, {torch.get_num_threads()} threads")
        for name, run_stage in stages.items():
            durations = []
            for _ in range(REPETITION_COUNT):
                result_path.unlink(missing_ok=True)
                layout.load_values(values.uniform_())
                start = torch.rand(layout.parameter_count)
                start_time = time.perf_counter()
                run_stage()
                durations.append(time.perf_counter() - start_time)
            print(f"{name:22} {statistics.median(durations):.3f} ({min(durations):.3f} to {max(durations):.3f})")


if __name__ == "__main__":
    main()
