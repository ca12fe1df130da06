"""`sparsemerge.train` against a real agent and a real cluster."""

import errno
from unittest import mock

import pytest
import torch
from member_runs import TOKENS, check_equal_logits, compute_loss, load_export, start_run
from tiny_models import create_model
from transformers import EarlyStoppingCallback, Trainer, TrainerCallback, TrainingArguments

import sparsemerge
from sparsemerge.hugging_face import _iterate_learning_rates
from sparsemerge.training.run_record import RunRecord
from sparsemerge.training.step_size import ROUND_ADAM_BETAS, RateController

ROWS = [{"input_ids": row, "labels": row} for row in TOKENS]
# The first token identifies the row.
NUMBERED_ROWS = [{"input_ids": [index, 1, 2, 3], "labels": [index, 1, 2, 3]} for index in range(10)]


class Stream(torch.utils.data.IterableDataset):
    def __init__(self, rows):
        self.rows = rows

    def __iter__(self):
        return iter(self.rows)


class StopCallback(TrainerCallback):
    def on_step_end(self, args, state, control, **objects):
        control.should_training_stop |= state.global_step == 4


def create_arguments(directory, **options):
    return TrainingArguments(directory / "trainer", use_cpu=True, max_steps=1, report_to="none", **options)


def test_trainer_takes_part_in_every_round(consortium, base_directory, tmp_path, monkeypatch):
    token_counts = []
    monkeypatch.setattr(RateController, "add_tokens", lambda controller, count: token_counts.append(count))
    model = create_model(base_directory)
    initial_loss = compute_loss(model)
    member_directory = start_run(consortium, model, base_directory, rounds=3)
    arguments = create_arguments(tmp_path, learning_rate=0)  # The run sets the rate.
    trainer = Trainer(model, arguments, train_dataset=ROWS, eval_dataset=ROWS)

    assert sparsemerge.train(trainer, member_directory=member_directory) == 3

    assert trainer.state.global_step == 3 * 4
    assert trainer.optimizer.param_groups[0]["betas"] == ROUND_ADAM_BETAS
    assert token_counts == [TOKENS.numel()] * 3 * 4
    assert compute_loss(model) < initial_loss
    check_equal_logits(model, load_export(consortium, base_directory))
    assert len(consortium.get_run()["losses"]) == 4

    restarted = Trainer(create_model(base_directory), arguments, train_dataset=ROWS)
    assert sparsemerge.train(restarted, member_directory=member_directory) == 3
    assert compute_loss(restarted.model) == compute_loss(model)


def test_trainer_steps_through_pipelined_rounds(consortium, base_directory, tmp_path):
    model = create_model(base_directory)
    initial_loss = compute_loss(model)
    member_directory = start_run(consortium, model, base_directory, rounds=4, local_steps=0, training_seconds=0.5)
    trainer = Trainer(model, create_arguments(tmp_path), train_dataset=ROWS, eval_dataset=ROWS)
    logged_paths = []

    class LogRecorder(TrainerCallback):
        def on_step_end(self, args, state, control, **objects):  # The exact last version replaces the log.
            logged_paths.extend((member_directory / "tensors").glob("*-version_delta-*"))

    trainer.add_callback(LogRecorder)
    sparsemerge.train(trainer, member_directory=member_directory)

    assert logged_paths  # Only for a pipelined trainer does the agent log the changes of its version.
    assert consortium.run_command("member", "status", "--directory", member_directory)["saved_count"] == 4
    assert compute_loss(model) < initial_loss
    check_equal_logits(model, load_export(consortium, base_directory))


@pytest.mark.parametrize("function", ["rounds.write_tensors", "run_record.RunRecord.write_file"])
def test_full_disk_raises_the_error_of_the_package(consortium, base_directory, tmp_path, monkeypatch, function):
    model = create_model(base_directory)
    member_directory = start_run(consortium, model, base_directory, rounds=3)
    full_disk_error = OSError(errno.ENOSPC, "No space left on device")
    monkeypatch.setattr(f"sparsemerge.training.{function}", mock.Mock(side_effect=full_disk_error))
    trainer = Trainer(model, create_arguments(tmp_path), train_dataset=ROWS)
    with pytest.raises(sparsemerge.SparsemergeError, match="No space left on device; free space"):
        sparsemerge.train(trainer, member_directory=member_directory)


def test_model_init_trains_and_logs_the_rate_in_use(consortium, base_directory, tmp_path):
    initial_model = create_model(base_directory)
    member_directory = start_run(consortium, initial_model, base_directory, rounds=3)
    used_rates = []

    class RateRecorder(TrainerCallback):
        def on_optimizer_step(self, args, state, control, optimizer, **objects):
            used_rates.append(optimizer.param_groups[0]["lr"])

    arguments = create_arguments(tmp_path, logging_steps=1, learning_rate=7)
    trainer = Trainer(
        args=arguments, model_init=lambda: create_model(base_directory), train_dataset=ROWS, callbacks=[RateRecorder]
    )
    with pytest.raises(sparsemerge.UndecidedResultError, match="needs an eval_dataset"):
        sparsemerge.train(trainer, member_directory=member_directory)

    assert [entry["learning_rate"] for entry in trainer.state.log_history if "loss" in entry] == used_rates
    assert len(used_rates) == 12 and max(used_rates) < 1
    assert compute_loss(load_export(consortium, base_directory, flags=["--last"])) < compute_loss(initial_model)


@pytest.mark.parametrize("dataset", [NUMBERED_ROWS, Stream(NUMBERED_ROWS)], ids=["list", "stream"])
def test_restart_continues_the_epoch_and_the_data_repeats(consortium, base_directory, tmp_path, dataset):
    member_directory = start_run(consortium, create_model(base_directory), base_directory, rounds=5)
    row_indices = []

    class RecordingTrainer(Trainer):
        def training_step(self, model, inputs, *arguments):
            row_indices.append(inputs["input_ids"][0, 0].item())
            return super().training_step(model, inputs, *arguments)

    def run_trainer(*callbacks):
        arguments = create_arguments(tmp_path, per_device_train_batch_size=1)
        trainer = RecordingTrainer(
            create_model(base_directory), arguments, train_dataset=dataset, callbacks=[*callbacks]
        )
        sparsemerge.train(trainer, member_directory=member_directory)

    with pytest.raises(sparsemerge.SparsemergeError, match="a callback stopped the Trainer at step 4"):
        run_trainer(StopCallback)
    with pytest.raises(sparsemerge.UndecidedResultError):
        run_trainer()

    assert sorted(row_indices[:10]) == sorted(row_indices[10:]) == list(range(10))


@pytest.mark.parametrize("batch_sizes", [(1, 2), (2, 1)])
def test_restart_with_another_batch_size_continues_at_the_same_row(consortium, base_directory, tmp_path, batch_sizes):
    member_directory = start_run(consortium, create_model(base_directory), base_directory, rounds=5)
    row_indices = []

    class RecordingTrainer(Trainer):
        def training_step(self, model, inputs, *arguments):
            row_indices.extend(inputs["input_ids"][:, 0].tolist())
            return super().training_step(model, inputs, *arguments)

    for batch_size in batch_sizes:
        arguments = create_arguments(tmp_path, per_device_train_batch_size=batch_size)
        model = create_model(base_directory)
        trainer = RecordingTrainer(model, arguments, train_dataset=NUMBERED_ROWS, callbacks=[StopCallback])
        with pytest.raises(sparsemerge.SparsemergeError, match="a callback stopped the Trainer at step 4"):
            sparsemerge.train(trainer, member_directory=member_directory)

    assert sorted(row_indices[:10]) == list(range(10))


def test_stored_position_excludes_a_standby_round_until_its_change_is_submitted(tmp_path):
    record, stored_indices = RunRecord("run"), []
    rounds = (mock.Mock(sequence=sequence, iterate_steps=lambda: [0]) for sequence in (1, 0, 2, 3))
    for _ in _iterate_learning_rates(rounds, record, tmp_path):
        record.batch_index += 1
        stored_indices.append(RunRecord.resume_run(tmp_path, "run").batch_index)
    assert stored_indices == [0, 1, 1, 3]


def test_labels_must_match_the_objective(consortium, base_directory, tmp_path):
    member_directory = start_run(consortium, create_model(base_directory), base_directory, "completion", rounds=1)
    masked_rows = [{"input_ids": row, "labels": row.masked_fill(torch.arange(24) < 8, -100)} for row in TOKENS]

    def run_trainer(rows, **options):
        arguments = create_arguments(tmp_path, label_smoothing_factor=0.1)  # The model then receives no labels.
        trainer = Trainer(create_model(base_directory), arguments, train_dataset=rows)
        sparsemerge.train(trainer, member_directory=member_directory, **options)

    with pytest.raises(sparsemerge.SparsemergeError, match="objective is 'completion', but this trainer's is 'text'"):
        run_trainer(ROWS)
    with pytest.raises(sparsemerge.SparsemergeError, match="labels include the prompts"):
        run_trainer(ROWS, objective="completion")
    with pytest.raises(sparsemerge.SparsemergeError, match="train_dataset yields no batch in epoch 1"):
        run_trainer(Stream(iter(masked_rows)), objective="completion")
    with pytest.raises(sparsemerge.UndecidedResultError):
        run_trainer(masked_rows, objective="completion")
    assert consortium.get_run()["version"] == 1


def test_precision_that_changes_the_predictions_is_refused(consortium, base_directory, tmp_path):
    model = create_model(base_directory).unload()
    model.transformer.h[0].attn.c_proj.bias.data += 100  # Layer normalization removes it, after bfloat16 has rounded.
    model.save_pretrained(tmp_path / "changed")
    model = create_model(tmp_path / "changed")
    member_directory = start_run(consortium, model, base_directory, rounds=1)
    for dtype, uses_autocast in [(torch.float32, True), (torch.bfloat16, False)]:
        trainer = Trainer(model.to(dtype), create_arguments(tmp_path), train_dataset=ROWS)
        trainer.args.bf16 = uses_autocast  # The constructor would set it for every later Trainer of this process.
        with pytest.raises(sparsemerge.SparsemergeError, match="bfloat16 changes this model's predictions"):
            sparsemerge.train(trainer, member_directory=member_directory)


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"callbacks": [EarlyStoppingCallback()]}, "EarlyStoppingCallback"),
        ({"eval_dataset": [{"input_ids": row} for row in TOKENS]}, "eval_dataset yields no loss"),
        ({"eval_dataset": []}, "eval_dataset yields no loss"),
        ({"eval_dataset": {"first": ROWS}}, "eval_dataset is a dict"),
    ],
)
def test_unsupported_trainer_is_refused_before_the_agent_starts(base_directory, tmp_path, options, expected):
    trainer = Trainer(create_model(base_directory), create_arguments(tmp_path), train_dataset=ROWS, **options)
    with pytest.raises(sparsemerge.SparsemergeError, match=expected):
        sparsemerge.train(trainer, member_directory=tmp_path / "absent")
