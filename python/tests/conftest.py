import os
from collections.abc import Iterator
from pathlib import Path

import huggingface_hub.utils
import pytest
import torch
from consortium import REPOSITORY, Consortium
from tiny_models import save_base_model

from sparsemerge.documents.sample_contracts import write_contracts

os.environ.setdefault("SPARSEMERGE_BINARY", str(REPOSITORY / "bin" / "sparsemerge"))
os.environ["OMP_NUM_THREADS"] = "1"  # Several trainers run at once.
os.environ.pop("PYTHONDONTWRITEBYTECODE", None)  # Without cached bytecode, each process compiles torch again.
torch.set_num_threads(1)


@pytest.fixture(autouse=True)
def seed_torch() -> None:
    torch.manual_seed(0)


@pytest.fixture(autouse=True)
def reset_hub_sessions() -> None:
    """Before version 1, huggingface_hub keeps the offline mode of the test that has created its session."""
    if hasattr(huggingface_hub.utils, "reset_sessions"):
        huggingface_hub.utils.reset_sessions()


@pytest.fixture(scope="session")
def base_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return save_base_model(tmp_path_factory.mktemp("base"))


@pytest.fixture(scope="session")
def contracts_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("contracts")
    write_contracts(directory, 120)
    return directory


@pytest.fixture(name="consortium")
def start_consortium(tmp_path: Path) -> Iterator[Consortium]:
    with Consortium(tmp_path) as consortium:
        yield consortium
