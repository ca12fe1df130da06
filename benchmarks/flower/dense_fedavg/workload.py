"""The adapter, the members' updates and the check of each round, for both Flower runtimes."""

import json
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

# The values that internal/testbed/loadgen/layout.go derives for 40,000,000 parameters.
LAYER_COUNT, RANK, WIDTH, FEED_FORWARD_WIDTH, HEAD_WIDTH = 32, 16, 4096, 11008, 23040
MODULE_SHAPES = {
    "self_attn.q_proj": (WIDTH, WIDTH),
    "self_attn.k_proj": (WIDTH, WIDTH),
    "self_attn.v_proj": (WIDTH, WIDTH),
    "self_attn.o_proj": (WIDTH, WIDTH),
    "mlp.gate_proj": (WIDTH, FEED_FORWARD_WIDTH),
    "mlp.up_proj": (WIDTH, FEED_FORWARD_WIDTH),
    "mlp.down_proj": (FEED_FORWARD_WIDTH, WIDTH),
}
# The server idles this long, untimed, before the first round and after the last, while the runner reads its counters.
SAMPLING_PAUSE_SECONDS = 2

Tensor = NDArray[np.float32]


def get_member_offset(member_index: int) -> float:
    """Return what a member adds to every parameter. Offsets differ because Flower deduplicates equal arrays."""
    return 0.01 * (member_index + 1)


@dataclass
class Workload:
    """The settings of one run. The server appends the publication time of each version to progress_path."""

    member_count: int
    round_count: int
    layer_count: int
    is_flat: bool
    progress_path: str

    def create_adapter(self) -> dict[str, Tensor]:
        """Return the initial tensors by name."""
        shapes = {"base_model.model.score.weight": (1, HEAD_WIDTH)}
        for layer in range(self.layer_count):
            for module, (input_width, output_width) in MODULE_SHAPES.items():
                prefix = f"base_model.model.model.layers.{layer}.{module}"
                shapes[f"{prefix}.lora_A.weight"] = (RANK, input_width)
                shapes[f"{prefix}.lora_B.weight"] = (output_width, RANK)
        if self.is_flat:
            shapes = {"adapter": (1, sum(row_count * column_count for row_count, column_count in shapes.values()))}
        generator = np.random.default_rng(1)
        return {name: generator.random(shapes[name], dtype=np.float32) for name in sorted(shapes)}

    def check_reply_count(self, reply_count: int) -> dict[str, int]:
        """Return the round's metrics. Raise if a member failed, which FedAvg would only log."""
        if reply_count != self.member_count:
            raise RuntimeError(f"reply_count is {reply_count}, expected {self.member_count}")
        return {"reply_count": reply_count}

    def record_version(self, version: int, tensor: Tensor, initial_tensor: Tensor) -> None:
        """Check a sample of one tensor against the expected average, and record the time."""
        offset = version * np.mean([get_member_offset(index) for index in range(self.member_count)])
        np.testing.assert_allclose(tensor.flat[::1000], initial_tensor.flat[::1000] + offset, rtol=1e-4)
        record_time = time.monotonic() + (SAMPLING_PAUSE_SECONDS if version == 0 else 0)
        with Path(self.progress_path).open("a") as file:
            file.write(f"{record_time}\n")
        if version in (0, self.round_count):
            time.sleep(SAMPLING_PAUSE_SECONDS)


def read_workload(path: str) -> Workload:
    """Read the JSON file that run_benchmark.py wrote."""
    return Workload(**json.loads(Path(path).read_text()))
