"""The choice of a GPU and its failures. CUDA is mocked, so these tests need no GPU."""

import subprocess
import sys

import pytest
import torch

from sparsemerge.errors import SparsemergeError
from sparsemerge.training import hardware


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
