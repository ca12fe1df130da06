"""Runs a Hugging Face Trainer as a member."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

from transformers import PreTrainedTokenizerBase, PrinterCallback, ProgressCallback, Trainer, TrainerCallback
from transformers.trainer_utils import SaveStrategy

from sparsemerge.errors import SparsemergeError
from sparsemerge.member import Member

# The run, not the Trainer, decides when training ends.
UNLIMITED_STEP_COUNT = 2**31 - 1


class _RoundCallback(TrainerCallback):
    """Advances `learning_rates`, which has one item per step of the run, and hands over a round when it ends."""

    def __init__(self, learning_rates: Iterator[float]) -> None:
        self.learning_rates = learning_rates
        self.learning_rate = next(learning_rates, None)

    def on_step_begin(self, args: Any, state: Any, control: Any, **objects: Any) -> None:
        for group in objects["optimizer"].param_groups:
            group["lr"] = self.learning_rate

    def on_step_end(self, args: Any, state: Any, control: Any, **objects: Any) -> None:
        self.learning_rate = next(self.learning_rates, None)
        if self.learning_rate is None:
            control.should_training_stop = True


def train(trainer: Trainer, *, member_directory: str | Path) -> None:
    """Trains in every round of the current run, and returns with the final version in `trainer.model`.

    The run sets the learning rate and the number of steps. The Trainer keeps its optimizer state between rounds, and
    writes no checkpoints. If it has an `eval_dataset`, the loss of each version on it is reported to the operator.

    Args:
        trainer: A Trainer whose model is a PEFT model with the run's base model and adapter layout.
        member_directory: The directory that `sparsemerge member join` created.
    """
    if trainer.args.world_size > 1:
        raise SparsemergeError(f"trainer.args.world_size is {trainer.args.world_size}; a member runs one process")
    if isinstance(trainer.eval_dataset, dict):
        raise SparsemergeError("trainer.eval_dataset is a dict; pass one dataset, or None")
    tokenizer = trainer.processing_class if isinstance(trainer.processing_class, PreTrainedTokenizerBase) else None
    evaluate = None if trainer.eval_dataset is None else lambda: trainer.evaluate()["eval_loss"]
    trainer.args.max_steps = UNLIMITED_STEP_COUNT
    trainer.args.save_strategy = SaveStrategy.NO
    if trainer.pop_callback(ProgressCallback):
        trainer.add_callback(PrinterCallback)

    with Member(member_directory) as member:
        rounds = member.iterate_rounds(trainer.model, tokenizer, evaluate)
        callback = _RoundCallback(item.learning_rate for item in rounds for _ in item.iterate_steps())
        if callback.learning_rate is None:
            return
        trainer.add_callback(callback)
        try:
            trainer.train()
        finally:
            trainer.remove_callback(callback)
