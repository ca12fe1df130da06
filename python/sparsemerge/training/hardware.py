"""Chooses the device, and the settings that depend on it."""

import ctypes
import logging
import os
import platform
import shutil
from pathlib import Path

import torch

from sparsemerge.errors import SparsemergeError
from sparsemerge.process_pool import count_cores
from sparsemerge.training.processes import count_processes

logger = logging.getLogger(__name__)

USES_GLIBC = platform.libc_ver()[0] == "glibc"
# Parameters of glibc's mallopt.
M_TRIM_THRESHOLD, M_MMAP_MAX = -1, -4
# Eager attention stores a square matrix per head, which outgrows the other activations beyond this length.
LONGEST_EAGER_SEQUENCE = 512
NVIDIA_PCI_VENDOR = "0x10de"


def choose_device(device_type: str = "auto") -> torch.device:
    """Returns this process's GPU, or the CPU. `device_type` is "auto", "cuda" or "cpu"."""
    if device_type == "cpu":
        return torch.device("cpu")
    index = int(os.environ.get("LOCAL_RANK", 0))
    if torch.cuda.is_available() and index >= torch.cuda.device_count():
        raise SparsemergeError(f"LOCAL_RANK is {index}, but there are {torch.cuda.device_count()} GPUs; start fewer")
    problem = _initialize_gpu(index)
    if problem is None:
        return torch.device("cuda", torch.cuda.current_device())  # In other threads, "cuda" alone means GPU 0.
    # A process on the CPU would sum its gradients with Gloo, while the others wait for it in NCCL.
    if device_type == "cuda" or (count_processes() > 1 and torch.cuda.is_available()):
        raise SparsemergeError(f"PyTorch cannot use a GPU: {problem}")
    if "out of memory" in problem:  # Another process uses the GPU, probably only for a while.
        raise SparsemergeError(f"the GPU is full: {problem}; free its memory, or pass --device cpu")
    if _is_gpu_expected():
        logger.warning("PyTorch cannot use this machine's GPU, so training runs on the much slower CPU: %s", problem)
    return torch.device("cpu")


def supports_bfloat16(device: torch.device) -> bool:
    """Returns whether the device multiplies bfloat16 in hardware."""
    if device.type == "cuda":
        return torch.cuda.is_bf16_supported(including_emulation=False)
    return torch.cpu._is_avx512_bf16_supported()


def choose_attention(device: torch.device, sequence_length: int) -> str | None:
    """Returns the fastest `attn_implementation`. None selects the model's default."""
    return "eager" if device.type == "cpu" and sequence_length <= LONGEST_EAGER_SEQUENCE else None


def limit_threads() -> None:
    """Keeps PyTorch within a container's CPU quota, which it ignores, unless the user has chosen a thread count."""
    if not (os.environ.get("OMP_NUM_THREADS") or os.environ.get("MKL_NUM_THREADS")):
        torch.set_num_threads(min(torch.get_num_threads(), max(1, count_cores() // count_processes())))


def configure_allocator() -> None:
    """Makes glibc reuse freed tensors, instead of unmapping them and faulting their pages in again at every step."""
    if USES_GLIBC:
        library = ctypes.CDLL(None)
        library.mallopt(M_MMAP_MAX, 0)
        library.mallopt(M_TRIM_THRESHOLD, 2**31 - 1)


def release_memory() -> None:
    """Returns freed pages to the system. The gaps that a training step leaves are too small for other work to reuse."""
    if USES_GLIBC:
        ctypes.CDLL(None).malloc_trim(0)


def _initialize_gpu(index: int) -> str | None:
    """Returns why the GPU is unusable, or None."""
    if not torch.backends.cuda.is_built():
        return f"torch {torch.__version__} was built without CUDA; install a CUDA build"
    try:
        if index:
            torch.cuda.set_device(index)
        torch.ones(1, device="cuda").item()  # is_available() is also true for a GPU that this build has no kernels for.
    except RuntimeError as error:
        return " ".join(str(error).split())
    return None


def _is_gpu_expected() -> bool:
    if "CUDA_VISIBLE_DEVICES" in os.environ:
        return os.environ["CUDA_VISIBLE_DEVICES"] not in ("", "-1")
    vendors = (path.read_text().strip() for path in Path("/sys/bus/pci/devices").glob("*/vendor"))
    return bool(shutil.which("nvidia-smi")) or Path("/dev/nvidiactl").exists() or NVIDIA_PCI_VENDOR in vendors
