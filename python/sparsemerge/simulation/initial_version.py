"""Creates the run's initial adapter as an operator does, and gives every machine the same one."""

import hashlib
import importlib.metadata
import json
import shutil
import tempfile
from pathlib import Path

import torch
from peft import PeftModel
from transformers import PreTrainedTokenizerBase

from sparsemerge.initial_adapter import save_initial_adapter
from sparsemerge.process_pool import create_process_pool
from sparsemerge.simulation.machines import MachineGroup
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.training.examples import encode_public_text
from sparsemerge.training.fingerprints import compute_tokenizer_digest, sample_base_model
from sparsemerge.training.hardware import choose_device, configure_allocator
from sparsemerge.training.language_model import prepare_model
from sparsemerge.training.precision import choose_dtype

# Read before the simulator sets it to 1. It follows the cores of this process and OMP_NUM_THREADS.
DEFAULT_THREAD_COUNT = torch.get_num_threads()

_model: PeftModel  # Inherited by fork.


def create_adapter_directory(
    options: SimulationOptions, model: PeftModel, tokenizer: PreTrainedTokenizerBase, directory: Path
) -> None:
    """Writes the adapter to the new `directory`. A calibration takes minutes, so --cache-directory keeps a copy."""
    if not options.cache_directory:
        _calibrate_adapter(options, model, tokenizer, directory)
        return
    inputs = [
        importlib.metadata.version("sparsemerge"),
        compute_tokenizer_digest(tokenizer, covers_template=False),
        sample_base_model(model),
        {name: list(parameter.shape) for name, parameter in model.named_parameters()},
        *(options.base_model, options.seed, options.sequence_length, options.precision, options.no_calibration),
    ]
    cached_directory = options.cache_directory / f"adapter-{hashlib.sha256(json.dumps(inputs).encode()).hexdigest()}"
    if not cached_directory.exists():
        with tempfile.TemporaryDirectory(dir=options.cache_directory) as parent:
            _calibrate_adapter(options, model, tokenizer, Path(parent, "adapter"))
            if not cached_directory.exists():  # A concurrent simulation can finish first.
                Path(parent, "adapter").rename(cached_directory)
    shutil.copytree(cached_directory, directory)


def _calibrate_adapter(
    options: SimulationOptions, model: PeftModel, tokenizer: PreTrainedTokenizerBase, directory: Path
) -> None:
    """Runs in a child process, because neither threads nor a CUDA context would survive the workers' fork."""
    global _model
    _model = model
    with create_process_pool(1) as pool:
        pool.submit(_save_adapter, options, tokenizer, directory).result()


def _save_adapter(options: SimulationOptions, tokenizer: PreTrainedTokenizerBase, directory: Path) -> None:
    torch.set_num_threads(min(options.workers or DEFAULT_THREAD_COUNT, DEFAULT_THREAD_COUNT))
    configure_allocator()
    device, dtype = choose_device(), torch.float32
    if options.precision != "float32":
        dtype = choose_dtype(_model, encode_public_text(tokenizer, options.sequence_length), device)
    prepare_model(_model, device, dtype)
    calibrate = not options.no_calibration
    save_initial_adapter(_model, tokenizer, directory, sequence_length=options.sequence_length, calibrate=calibrate)


def broadcast_directory(machines: MachineGroup, directory: Path) -> None:
    """Copies the files of machine 0 to the others, whose own calibration would differ by rounding."""
    directory.mkdir(exist_ok=True)
    for name in machines.broadcast_json([path.name for path in directory.iterdir()]):
        if machines.index == 0:
            machines.broadcast_bytes((directory / name).read_bytes())
        else:
            (directory / name).write_bytes(machines.broadcast_bytes(b""))
