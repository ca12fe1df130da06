"""Runs a Hugging Face Trainer as a member."""

import contextlib
import functools
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import torch
from transformers import (
    EarlyStoppingCallback,
    PreTrainedTokenizerBase,
    PrinterCallback,
    ProgressCallback,
    Trainer,
    TrainerCallback,
    TrainingArguments,
)
from transformers.trainer_utils import SaveStrategy

from sparsemerge.errors import SparsemergeError, UndecidedResultError, convert_full_disk_error
from sparsemerge.member import Member, Round
from sparsemerge.training.data_position import RepeatingLoader
from sparsemerge.training.models import keep_quantized_layers_differentiable
from sparsemerge.training.precision import check_precision
from sparsemerge.training.run_record import RunRecord
from sparsemerge.training.step_size import ROUND_ADAM_BETAS
from sparsemerge.training.validation import check_labels

DEFAULT_ADAM_BETAS = (TrainingArguments.adam_beta1, TrainingArguments.adam_beta2)
# The run, not the Trainer, decides when training ends.
UNLIMITED_STEP_COUNT = 2**31 - 1


class _ExternalSchedule(torch.optim.lr_scheduler.LRScheduler):
    """Leaves the optimizer's learning rates unchanged, and reports them for the Trainer's log."""

    def get_lr(self) -> list[Any]:
        return [group["lr"] for group in self.optimizer.param_groups]

    get_last_lr = get_lr


class _RoundCallback(TrainerCallback):
    """Advances `learning_rates`, which has one item per step of the run, and submits a round when it ends."""

    def __init__(self, trainer: Trainer, learning_rates: Iterator[float]) -> None:
        self.trainer = trainer
        self.learning_rates = learning_rates
        self.learning_rate = next(learning_rates, None)

    def on_train_begin(self, args: Any, state: Any, control: Any, **objects: Any) -> None:
        self.trainer.lr_scheduler = self.trainer.callback_handler.lr_scheduler = _ExternalSchedule(objects["optimizer"])

    def on_pre_optimizer_step(self, args: Any, state: Any, control: Any, **objects: Any) -> None:
        for group in objects["optimizer"].param_groups:
            group["lr"] = self.learning_rate

    def on_step_end(self, args: Any, state: Any, control: Any, **objects: Any) -> None:
        self.learning_rate = next(self.learning_rates, None)
        if self.learning_rate is None:
            control.should_training_stop = True


@convert_full_disk_error()
def train(trainer: Trainer, *, member_directory: str | Path, objective: str = "text", experiment: str = "") -> int:
    """Trains in every round of the current run, leaves the run's result in `trainer.model`, and returns its version.

    The run sets the learning rate and the number of steps. The Trainer keeps its optimizer state between rounds, and
    writes no checkpoints. If it has an `eval_dataset`, the loss of versions on it is reported to the operator.

    Args:
        trainer: A Trainer whose model is a PEFT model with the run's base model and adapter layout.
        member_directory: The directory that `sparsemerge member join` created.
        objective: The name of what the Trainer trains. The run must declare it.
        experiment: The name of an experiment, or empty for the production run.

    Raises:
        UndecidedResultError: Too few members have voted. Member.iterate_rounds says what the model then holds.
    """
    keep_quantized_layers_differentiable(trainer.model)
    # Outside Trainer.train, an evaluation would permanently round the model and the adapter to 16 bits.
    trainer.args.bf16_full_eval = trainer.args.fp16_full_eval = False
    _check_trainer(trainer)
    tokenizer = getattr(trainer.processing_class, "tokenizer", trainer.processing_class)
    tokenizer = tokenizer if isinstance(tokenizer, PreTrainedTokenizerBase) else None
    evaluate = None if trainer.eval_dataset is None else lambda: trainer.evaluate()["eval_loss"]
    trainer.args.max_steps = UNLIMITED_STEP_COUNT
    trainer.args.save_strategy = SaveStrategy.NO
    if (trainer.args.adam_beta1, trainer.args.adam_beta2) == DEFAULT_ADAM_BETAS:
        trainer.args.adam_beta1, trainer.args.adam_beta2 = ROUND_ADAM_BETAS
    trainer.model_init = None  # The constructor has called it; Trainer.train would replace that model.
    if trainer.pop_callback(ProgressCallback):
        trainer.add_callback(PrinterCallback)

    with Member(member_directory, experiment) as member, contextlib.ExitStack() as cleanup:
        record = RunRecord.resume_run(member.run_directory, member.get_run().run_id)
        settings = member.get_trainer_settings()
        if trainer.args.bf16 or trainer.args.fp16:
            dtype = torch.bfloat16 if trainer.args.bf16 else torch.float16
            check_precision(trainer.model, settings.probe_tokens, dtype)
        rounds = member.iterate_rounds(trainer.model, tokenizer, evaluate, objective=objective, rewinds_data=True)
        callback = _RoundCallback(trainer, _iterate_learning_rates(rounds, record, member.run_directory))
        if callback.learning_rate is None:
            return _get_result_version(member)
        trainer.add_callback(callback)
        cleanup.callback(trainer.remove_callback, callback)
        check_batch = functools.partial(check_labels, trainer.model, settings.objective and objective)
        record.set_batch_size(trainer.args.train_batch_size * trainer.args.world_size)
        get_loader = trainer.get_train_dataloader
        trainer.get_train_dataloader = lambda: RepeatingLoader(get_loader(), record, check_batch)
        cleanup.callback(setattr, trainer, "get_train_dataloader", get_loader)
        trainer.train()
        if callback.learning_rate is not None:
            raise SparsemergeError(
                f"a callback stopped the Trainer at step {trainer.state.global_step}, before the run finished, so "
                "trainer.model is not a published version; remove the callback that sets should_training_stop"
            )
        return _get_result_version(member)


def _get_result_version(member: Member) -> int:
    if member.result_version is None:
        raise UndecidedResultError(
            "the run's result is undecided, so trainer.model holds no version that the members have accepted; "
            "most members must evaluate it, for which a Trainer needs an eval_dataset. Call train again once they have"
        )
    return member.result_version


def _iterate_learning_rates(rounds: Iterator[Round], record: RunRecord, run_directory: Path) -> Iterator[float]:
    for current_round in rounds:
        for _ in current_round.iterate_steps():
            yield current_round.learning_rate
        # The middle of the current pass, whose length can be unknown.
        current_round.epoch_count = record.count_completed_epochs() + 0.5
        if current_round.sequence:  # A stop would drop the change of a standby round, so its batches stay unused.
            record.write_file(run_directory)


def _check_trainer(trainer: Trainer) -> None:
    if trainer.is_fsdp_enabled or trainer.is_deepspeed_enabled:
        raise SparsemergeError("FSDP and DeepSpeed keep their own copies of the adapter; use DDP, which is the default")
    if any(isinstance(callback, EarlyStoppingCallback) for callback in trainer.callback_handler.callbacks):
        raise SparsemergeError("the Trainer has an EarlyStoppingCallback; remove it, because the operator ends the run")
    if isinstance(trainer.eval_dataset, dict):
        raise SparsemergeError("trainer.eval_dataset is a dict; pass one dataset, or None")
    if trainer.eval_dataset is not None:
        batch = next(iter(trainer.get_eval_dataloader()), None)
        if batch is None or trainer.prediction_step(trainer.model, batch, prediction_loss_only=True)[0] is None:
            raise SparsemergeError("trainer.eval_dataset yields no loss; give it rows with labels, or pass None")
