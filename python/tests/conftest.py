from pathlib import Path

import pytest
import torch
from tiny_models import save_base_model

torch.set_num_threads(1)


@pytest.fixture(scope="session")
def base_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return save_base_model(tmp_path_factory.mktemp("base"))
