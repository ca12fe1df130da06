"""Keeps a run's base model in memory across a withdrawal, which must only discard what was learned."""

from collections.abc import Callable

import torch
from transformers import PreTrainedTokenizerBase

from sparsemerge.training.language_model import LanguageModelTrainer

LoadedTrainer = tuple[LanguageModelTrainer, PreTrainedTokenizerBase]


class TrainerCache:
    """Serves one run, whose model and settings do not change."""

    def __init__(self) -> None:
        self._loaded: LoadedTrainer | None = None
        self._initial_weights: dict[str, torch.Tensor] = {}

    def get_trainer(self, load_trainer: Callable[[], LoadedTrainer]) -> LoadedTrainer:
        """Returns a trainer with an untrained adapter and a new optimizer. The previous one's rounds must be closed."""
        if not self._loaded:
            self._loaded = trainer, _ = load_trainer()
            parameters = ((name, item) for name, item in trainer.model.named_parameters() if item.requires_grad)
            self._initial_weights = {name: parameter.detach().to("cpu", copy=True) for name, parameter in parameters}
            return self._loaded
        previous, tokenizer = self._loaded
        for name, weight in self._initial_weights.items():
            previous.model.get_parameter(name).data.copy_(weight)
        previous.model.zero_grad()
        previous.optimizer.state.clear()
        trainer = LanguageModelTrainer(previous.model, previous.batch_size)
        trainer.uses_fast_kernels = previous.uses_fast_kernels
        self._loaded = trainer, tokenizer
        return self._loaded
