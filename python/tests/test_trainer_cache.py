"""A model that is kept across a withdrawal retains nothing of its training."""

import torch
from test_language_model import EXAMPLES

from sparsemerge.training.language_model import ModelOptions, load_trainer
from sparsemerge.training.models import create_lora_config
from sparsemerge.training.settings import TrainerSettings
from sparsemerge.training.trainer_cache import TrainerCache


def test_kept_model_trains_as_a_newly_loaded_one(base_directory):
    def run_steps(trainer):
        torch.manual_seed(0)
        losses = [trainer.run_step(EXAMPLES, 0.01).item() for _ in range(3)]
        return losses, [parameter.tolist() for parameter in trainer.parameters]

    cache, options = TrainerCache(), ModelOptions(str(base_directory), "cpu", "float32")
    first, _ = cache.get_trainer(lambda: load_trainer(create_lora_config(4, "CAUSAL_LM"), TrainerSettings(24), options))
    expected = run_steps(first)
    first.compute_gradients(EXAMPLES)
    second, _ = cache.get_trainer(None)
    assert second.model is first.model and run_steps(second) == expected
