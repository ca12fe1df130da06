"""The trainer stays within the memory and CPU limits of its control groups."""

import os

import pytest
import torch

from sparsemerge import container_limits
from sparsemerge.process_pool import count_cores
from sparsemerge.training import memory
from sparsemerge.training.language_model import ModelOptions, load_trainer
from sparsemerge.training.models import create_lora_config
from sparsemerge.training.settings import TrainerSettings

VERSION_1, VERSION_2 = "4:memory:/pod/trainer\n2:cpu,cpuacct:/pod/trainer\n0::/\n", "0::/pod/trainer\n"
GIB = 1 << 30


@pytest.fixture(name="write_groups")
def prepare_groups(tmp_path, monkeypatch):
    def write_groups(membership, files):
        for name, content in {"membership": membership, **files}.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(str(content))

    monkeypatch.setattr(container_limits, "CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(container_limits, "MEMBERSHIP_PATH", tmp_path / "membership")
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(64))
    return write_groups


@pytest.mark.parametrize(
    ("membership", "files"),
    [
        (VERSION_2, {"pod/trainer/memory.max": "max", "pod/memory.max": 2 * GIB, "pod/memory.stat": f"anon {GIB}"}),
        (VERSION_2, {"memory.max": "max", "memory.high": 2 * GIB, "memory.stat": f"anon 0\nshmem {GIB}\nfile {GIB}"}),
        (VERSION_1, {"memory/pod/memory.limit_in_bytes": 2 * GIB, "memory/pod/memory.stat": f"total_rss {GIB}"}),
        (VERSION_1, {"memory/memory.limit_in_bytes": 2 * GIB, "memory/memory.stat": f"total_rss {GIB}"}),
    ],
)
def test_available_memory_is_within_the_limit(write_groups, membership, files):
    write_groups(membership, files)
    assert container_limits.read_free_bytes() == GIB
    assert memory.count_available_bytes() <= GIB


@pytest.mark.parametrize(
    ("membership", "files", "expected"),
    [
        (VERSION_2, {"pod/trainer/cpu.max": "max 100000", "pod/cpu.max": "250000 100000"}, 2),
        (VERSION_2, {"cpu.max": "50000 100000"}, 1),
        (VERSION_2, {"cpu.max": "max 100000"}, 64),
        (VERSION_1, {"cpu/pod/trainer/cpu.cfs_quota_us": 150000, "cpu/pod/trainer/cpu.cfs_period_us": 50000}, 3),
        (VERSION_1, {"cpu/cpu.cfs_quota_us": -1, "cpu/cpu.cfs_period_us": 100000}, 64),
    ],
)
def test_core_count_is_within_the_quota(write_groups, membership, files, expected):
    write_groups(membership, files)
    assert count_cores() == expected


@pytest.mark.parametrize(("variable", "expected"), [("", 1), ("2", 2)])
def test_trainer_uses_no_more_threads_than_the_quota_unless_the_user_sets_them(
    write_groups, base_directory, monkeypatch, request, variable, expected
):
    write_groups(VERSION_2, {"cpu.max": "100000 100000"})
    monkeypatch.setenv("OMP_NUM_THREADS", variable)
    monkeypatch.delenv("MKL_NUM_THREADS", raising=False)
    request.addfinalizer(lambda: torch.set_num_threads(1))
    torch.set_num_threads(2)
    load_trainer(create_lora_config(4, "CAUSAL_LM"), TrainerSettings(24), ModelOptions(str(base_directory), "cpu"))
    assert torch.get_num_threads() == expected
