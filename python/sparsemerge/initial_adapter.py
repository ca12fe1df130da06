"""Creates the adapter directory from which an operator starts a run."""

from pathlib import Path

from peft import PeftModel
from transformers import PreTrainedTokenizerBase

from sparsemerge.training.adapter_creation import (
    calibrate_model,
    check_output_directory,
    create_settings,
    write_adapter,
)
from sparsemerge.training.conversations import add_conversations
from sparsemerge.training.settings import TrainerSettings


def save_initial_adapter(
    model: PeftModel,
    tokenizer: PreTrainedTokenizerBase,
    output_directory: str | Path,
    *,
    sequence_length: int = TrainerSettings.sequence_length,
    batch_size: int = TrainerSettings.batch_size,
    objective: str = "text",
    calibrate: bool = True,
    public_text: str | None = None,
    rehearse: bool = True,
    answer_divergence: float = TrainerSettings.answer_divergence,
) -> None:
    """Saves the active adapter as a PEFT directory, with the base model's commit and fingerprints.

    Args:
        model: The PEFT model whose active adapter becomes version 0.
        tokenizer: The tokenizer that every member must use.
        output_directory: A new or empty directory.
        sequence_length: Tokens per sequence in `sparsemerge-train`.
        batch_size: Sequences per step in `sparsemerge-train`.
        objective: What every member trains: "text", "completion", "chat", several as in "text+chat", or your own name.
        calibrate: Whether to add a coordinate map, calibrated on public text. The model's weights are not changed.
        public_text: Replaces the text that the base model writes for the calibration. Members receive its statistics.
        rehearse: Whether members preserve the answers of a chat model, in a run with "text" or "completion".
        answer_divergence: How far those answers may move from the base model's, in nats per token.
    """
    check_output_directory(Path(output_directory))
    choices = TrainerSettings(sequence_length, batch_size, objective=objective, answer_divergence=answer_divergence)
    settings = create_settings(model, tokenizer, choices)
    if rehearse:
        settings = add_conversations(model, tokenizer, settings)
    calibration = calibrate_model(model, tokenizer, sequence_length, public_text) if calibrate else None
    write_adapter(model, Path(output_directory), settings, calibration)
