"""The steps of save_initial_adapter."""

import dataclasses
import logging
import math
import shutil
import tempfile
from pathlib import Path
from typing import Any

from peft import PeftModel
from safetensors.torch import save_file
from transformers import PreTrainedTokenizerBase

from sparsemerge.errors import SparsemergeError
from sparsemerge.training import coordinate_map
from sparsemerge.training.calibration import Calibration, calibrate_coordinates, count_calibration_tokens
from sparsemerge.training.calibration_text import create_calibration_tokens, encode_packaged_text
from sparsemerge.training.fingerprints import compute_tokenizer_digest, sample_base_model, select_output_settings
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.models import (
    check_sequence_length,
    keep_quantized_layers_differentiable,
    list_unloadable_layers,
    record_model_class,
)
from sparsemerge.training.predictions import accepts_text
from sparsemerge.training.probes import select_probe_tokens
from sparsemerge.training.revisions import check_checkpoint, find_commit
from sparsemerge.training.settings import TrainerSettings, list_record_kinds
from sparsemerge.training.validation import check_initialization

logger = logging.getLogger(__name__)


def check_output_directory(directory: Path) -> None:
    """Refuses a directory that has content."""
    if directory.exists() and any(directory.iterdir()):
        raise SparsemergeError(f"output_directory {directory} is not empty; choose a new directory")


def create_settings(model: PeftModel, tokenizer: PreTrainedTokenizerBase, choices: TrainerSettings) -> TrainerSettings:
    """Checks the model and the operator's `choices`, and adds the fingerprints and the probe tokens to them."""
    check_sequence_length(model, choices.sequence_length)
    if choices.batch_size < 1:
        raise SparsemergeError(f"batch_size is {choices.batch_size}, expected at least 1")
    if not 0 < choices.answer_divergence < math.inf:
        raise SparsemergeError(f"answer_divergence is {choices.answer_divergence}, expected a positive number")
    if (has_chat := "chat" in list_record_kinds(choices.objective)) and not tokenizer.chat_template:
        raise SparsemergeError(
            f"objective is {choices.objective!r}, but the tokenizer {tokenizer.name_or_path!r} has no chat template; "
            "choose an instruction-tuned base model, or the objective 'completion'"
        )
    if names := list_unloadable_layers(model):
        raise SparsemergeError(
            f"this release of PEFT would not load the export's tensors of {len(names)} layers, such as {names[0]}; "
            "remove them from target_modules"
        )
    samples = sample_base_model(model)
    check_initialization(model.active_peft_config.to_dict())
    return dataclasses.replace(
        choices,
        tokenizer_digest=compute_tokenizer_digest(tokenizer, has_chat),
        base_model_samples=samples,
        # For `run continue --objective`. Trainers of 0.5.0 ignore an unknown key here, but refuse an unknown field.
        base_model_config=select_output_settings(model)
        | {"has_chat_template": bool(tokenizer.chat_template)}
        | select_head_options(model),
        probe_tokens=create_probe_tokens(model, tokenizer, choices.sequence_length),
    )


def select_head_options(model: PeftModel) -> dict[str, Any]:
    """Returns the options of from_pretrained that a merged classifier needs, and that its checkpoint can lack."""
    if model.get_output_embeddings() is not None:
        return {}
    names = ("id2label", "label2id", "problem_type", "pad_token_id")
    return {"head_options": {name: value for name in names if (value := getattr(model.config, name, None)) is not None}}


def create_probe_tokens(
    model: PeftModel, tokenizer: PreTrainedTokenizerBase | None, sequence_length: int
) -> list[list[int]]:
    """Returns the public tokens on which step sizes are measured; none without a tokenizer or a text model."""
    if tokenizer is None or not accepts_text(model):
        return []
    return select_probe_tokens(encode_packaged_text(model, tokenizer, sequence_length)).tolist()


def calibrate_model(
    model: PeftModel, tokenizer: PreTrainedTokenizerBase, sequence_length: int, public_text: str | None = None
) -> Calibration | None:
    """Returns the calibration on public text, or None for a model that does not read text."""
    if not accepts_text(model):
        logger.warning("the model does not read text, so the run has no coordinate map and no step-size control")
        return None
    logger.info("calibrating the coordinates on public text")
    keep_quantized_layers_differentiable(model)
    layout = AdapterLayout(model)
    token_count = count_calibration_tokens(model, layout)
    tokens = create_calibration_tokens(model, tokenizer, sequence_length, token_count, public_text)
    return calibrate_coordinates(model, layout, tokens)


def write_adapter(
    model: PeftModel, directory: Path, settings: TrainerSettings, calibration: Calibration | None
) -> None:
    """Writes the active adapter with its base model's commit. `calibration` supplies the map and the values."""
    model.active_peft_config.revision = find_commit(model, settings.base_model_samples)
    check_checkpoint(model, model.active_peft_config.revision, settings.base_model_samples)
    record_model_class(model)
    directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=directory) as staging_directory:
        # PEFT saves an adapter that is not named "default" in a subdirectory.
        model.save_pretrained(staging_directory, selected_adapters=model.active_adapters, save_embedding_layers=False)
        for path in list(Path(staging_directory).rglob("adapter_*")):
            if path.is_file():
                shutil.move(path, directory)
    if calibration:
        layout = AdapterLayout(model)
        parts = (part for _, part in layout.split_values(calibration.plain_values))
        save_file(
            dict(zip(layout.names, parts, strict=True)), directory / "adapter_model.safetensors", {"format": "pt"}
        )
        calibration.coordinate_map.write_file(directory / coordinate_map.FILE_NAME)
    settings.write_file(directory)
