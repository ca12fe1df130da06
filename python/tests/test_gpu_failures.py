"""The choice of a GPU and its failures. CUDA is mocked, so these tests need no GPU."""

import subprocess
import sys
from unittest import mock

import pytest
import torch
from torch.utils._python_dispatch import TorchDispatchMode

from sparsemerge.errors import SparsemergeError
from sparsemerge.privacy.mechanism import GaussianMechanism
from sparsemerge.training import hardware
from sparsemerge.training.examples import ExampleEncoder
from sparsemerge.training.language_model import ModelOptions, load_trainer
from sparsemerge.training.models import create_lora_config
from sparsemerge.training.private_corpus_training import PrivateCorpusTraining
from sparsemerge.training.settings import TrainerSettings


@pytest.fixture
def second_process(monkeypatch):
    monkeypatch.setenv("LOCAL_RANK", "1")
    monkeypatch.setattr(torch.distributed, "is_initialized", lambda: True)
    monkeypatch.setattr(torch.distributed, "get_world_size", lambda: 2)
    monkeypatch.setattr(torch.cuda, "is_available", lambda: True)
    monkeypatch.setattr(torch.cuda, "device_count", lambda: 2)


def test_device_has_the_index_of_the_local_rank(second_process, monkeypatch):
    def select_gpu(index):
        monkeypatch.setattr(torch.cuda, "current_device", lambda: index)

    monkeypatch.setattr(hardware, "_initialize_gpu", select_gpu)
    assert hardware.choose_device() == torch.device("cuda", 1)


def test_one_of_several_processes_does_not_fall_back_to_the_cpu(second_process, monkeypatch):
    monkeypatch.setattr(hardware, "_initialize_gpu", lambda index: "the device is busy")
    with pytest.raises(SparsemergeError, match="cannot use a GPU: the device is busy"):
        hardware.choose_device()
    assert hardware.choose_device("cpu") == torch.device("cpu")


def test_out_of_memory_error_names_the_flags_that_save_memory():
    program = (
        "import torch, unittest.mock\n"
        "from sparsemerge.commands.entry_point import run_entry_point\n"
        "run_entry_point(unittest.mock.Mock(side_effect=torch.OutOfMemoryError('CUDA out of memory')))"
    )
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, check=False)
    assert result.returncode == 1
    assert "error: CUDA out of memory" in result.stderr
    assert "--gradient-checkpointing" in result.stderr
    assert "Traceback" not in result.stderr


def test_simulator_does_not_initialize_cuda_before_it_forks(base_directory, contracts_directory):
    program = (
        "import os, sys, torch\n"
        "torch.cuda.device_count = torch.cuda._is_compiled = lambda: 1\n"
        "torch._C._cuda_getDeviceCount = torch.cuda._lazy_init = lambda: sys.exit('initialized CUDA')\n"
        "os.fork = lambda: sys.exit('forked')\n"
        "from sparsemerge.commands.simulate import main\n"
        "main()"
    )
    flags = [f"--data={contracts_directory}", f"--base-model={base_directory}", "--members=2"]
    flags += ["--evaluation-tokens=256", "--baseline=dense", "--baseline-only"]  # The workers are the first children.
    result = subprocess.run([sys.executable, "-c", program, *flags], capture_output=True, text=True, check=False)
    assert result.stderr.splitlines()[-1] == "forked"


class ScalarReadCounter(TorchDispatchMode):
    """Counts each item() or bool() of a tensor, which on a GPU waits for all queued kernels."""

    read_count = 0

    def __torch_dispatch__(self, function, types, arguments=(), options=None):
        self.read_count += function is torch.ops.aten._local_scalar_dense.default
        return function(*arguments, **(options or {}))


def test_private_example_waits_for_the_device_only_inside_the_model(base_directory):
    options = ModelOptions(str(base_directory))
    trainer, tokenizer = load_trainer(create_lora_config(4, "CAUSAL_LM"), TrainerSettings(24), options)
    privacy = PrivateCorpusTraining(trainer, ExampleEncoder(tokenizer, 24), mock.MagicMock(), "text", 4, True)
    with ScalarReadCounter() as model_counter:
        trainer.model(input_ids=torch.ones(1, 16, dtype=torch.long, device=trainer.device))
    with ScalarReadCounter() as counter:
        loss = privacy._add_gradient(GaussianMechanism(trainer.parameters), {"text": "The tenant pays the rent."})
    assert loss > 0
    assert counter.read_count == model_counter.read_count <= 1
