"""Times the training step of `sparsemerge-train` beside the stock Trainer and the roofline.

Each measurement is a process of its own, and the trainers alternate. OMP_NUM_THREADS sets the thread count.
"""

import argparse
import itertools
import json
import random
import resource
import statistics
import subprocess
import sys
import tempfile
import time

import torch
import transformers

from sparsemerge.training.calibration import FACTORS_PER_RANK, MAXIMUM_FACTOR_COUNT
from sparsemerge.training.coordinate_map import CoordinateMap, TensorMap, is_output_factor
from sparsemerge.training.examples import ExampleEncoder, read_public_text
from sparsemerge.training.hardware import choose_device
from sparsemerge.training.kernels import fuse_linear_layers
from sparsemerge.training.language_model import ModelOptions, load_trainer
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.map_factors import COORDINATE_FACTOR_COUNT, compress_levels
from sparsemerge.training.models import create_lora_config, load_model, load_tokenizer
from sparsemerge.training.settings import TrainerSettings

# "stock" has every default, including the checkpoint's dtype. "stock-bf16" has a bfloat16 base model and bf16=True.
TRAINERS = ("sparsemerge", "stock", "stock-bf16", "roofline")


class StepTimer(transformers.TrainerCallback):
    """Records the time at the end of each step."""

    def __init__(self) -> None:
        self.times: list[float] = []

    def on_step_end(self, *arguments: object, **objects: object) -> None:
        if torch.cuda.is_available():
            torch.cuda.synchronize()
        self.times.append(time.perf_counter())

    def get_step_seconds(self) -> float:
        """Returns the mean duration of the second half of the steps."""
        times = self.times[(len(self.times) - 1) // 2 :]
        return (times[-1] - times[0]) / (len(times) - 1)


def measure_step_seconds(name: str, arguments: argparse.Namespace) -> float:
    """Returns the duration of one step. Only that of sparsemerge includes the tokenization and a coordinate map."""
    config, timer = create_lora_config(arguments.rank, "CAUSAL_LM"), StepTimer()
    encoder = ExampleEncoder(load_tokenizer(arguments.base_model), arguments.sequence_length)
    examples = encoder.iterate_examples(itertools.repeat({"text": read_public_text()[:4000]}), random.Random(0))
    if name.startswith("stock"):
        uses_bfloat16 = name == "stock-bf16"
        model = load_model(arguments.base_model, config, dtype="bfloat16" if uses_bfloat16 else arguments.precision)
        rows = [next(examples).input_ids[:-1] for _ in range(arguments.steps * arguments.batch_size)]
        with tempfile.TemporaryDirectory() as directory:
            options = transformers.TrainingArguments(
                directory,
                per_device_train_batch_size=arguments.batch_size,
                max_steps=arguments.steps,
                bf16=uses_bfloat16,
                use_cpu=not torch.cuda.is_available(),
                save_strategy="no",
                report_to="none",
            )
            dataset = [{"input_ids": row, "labels": row} for row in rows]
            transformers.Trainer(model, options, train_dataset=dataset, callbacks=[timer]).train()
        return timer.get_step_seconds()
    settings = TrainerSettings(arguments.sequence_length, arguments.batch_size)
    trainer, _ = load_trainer(config, settings, ModelOptions(arguments.base_model, precision=arguments.precision))
    if name == "roofline":
        operation_count = count_token_operations(trainer.model, arguments.sequence_length)
        return operation_count * arguments.batch_size * arguments.sequence_length / measure_peak(trainer.model.dtype)
    layout = AdapterLayout(trainer.model)
    with create_coordinate_map(layout).attach_to_model(trainer.model, layout):
        for _ in range(arguments.steps):
            trainer.run_step([next(examples) for _ in range(arguments.batch_size)], 1e-4)
            timer.on_step_end()
    return timer.get_step_seconds()


def create_coordinate_map(layout: AdapterLayout) -> CoordinateMap:
    """Returns a random map that has as many factors as a calibrated one can have."""
    shapes = {name: tensor.shape for name, tensor in zip(layout.names, layout.tensors, strict=True)}
    tensor_maps, preconditioner_factors = {}, {}
    for output_name in filter(is_output_factor, shapes):
        input_name = output_name.replace("lora_B", "lora_A")
        rank, input_width = shapes[input_name]
        widths = {input_name: input_width, output_name: shapes[output_name][0]}
        factor_count = min(FACTORS_PER_RANK * rank, MAXIMUM_FACTOR_COUNT, max(widths.values()) // 2)
        for name, width in widths.items():
            levels = torch.randint(-1, 2, (factor_count, width), dtype=torch.int8)
            entries = {"diagonal": torch.ones(width), "factors": compress_levels(levels[:COORDINATE_FACTOR_COUNT])}
            tensor_maps[name] = TensorMap.from_entries(name, shapes[name], entries)
            preconditioner_factors[name] = compress_levels(levels[COORDINATE_FACTOR_COUNT:])
    return CoordinateMap(tensor_maps, preconditioner_factors)


def count_token_operations(model: torch.nn.Module, sequence_length: int) -> int:
    """Counts the matrix operations per token: 4 per frozen weight, 6 per trained one, and causal attention."""
    layers = [item for item in model.modules() if isinstance(item, torch.nn.Linear | transformers.Conv1D)]
    attention = 6 * sequence_length * model.config.hidden_size * model.config.num_hidden_layers
    return attention + sum(layer.weight.numel() * (6 if layer.weight.requires_grad else 4) for layer in layers)


def measure_peak(dtype: torch.dtype) -> float:
    """Returns the operations per second of the fastest of 20 large matrix products."""
    device, timer = choose_device(), StepTimer()
    size = 2048 if device.type == "cpu" else 8192
    layer = torch.nn.Linear(size, size, False, device, dtype).requires_grad_(False)
    fuse_linear_layers(layer)
    for _ in range(21):
        layer(layer.weight)
        timer.on_step_end()
    return 2 * size**3 / min(end - start for start, end in itertools.pairwise(timer.times))


def main() -> None:
    """Prints each trainer's median and range of tokens per second, and its peak memory."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("base_model")
    parser.add_argument("--precision", default="auto")
    parser.add_argument("--trainers", nargs="+", choices=TRAINERS, default=TRAINERS)
    parser.add_argument("--measure", help=argparse.SUPPRESS)
    for name, default in {"rank": 64, "sequence-length": 256, "batch-size": 4, "steps": 4, "repetitions": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    if arguments.measure:
        rate = arguments.batch_size * arguments.sequence_length / measure_step_seconds(arguments.measure, arguments)
        peak_bytes = torch.cuda.max_memory_allocated() or resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
        print(json.dumps([rate, peak_bytes]))
        return
    results: dict[str, list[list[float]]] = {name: [] for name in arguments.trainers}
    for name in list(results) * arguments.repetitions:
        process = subprocess.run([sys.executable, *sys.argv, "--measure", name], capture_output=True, text=True)
        if process.returncode:
            sys.exit(process.stderr)
        results[name].append(json.loads(process.stdout.splitlines()[-1]))
    for name, runs in results.items():
        rates, peaks = zip(*runs, strict=True)
        memory = "" if name == "roofline" else f", peak memory {max(peaks) / 2**30:.2f} GiB"
        print(f"{name:12} {statistics.median(rates):.0f} tokens/s ({min(rates):.0f} to {max(rates):.0f}){memory}")


if __name__ == "__main__":
    main()
