"""Reads a saved PEFT adapter as a flat vector, and loads its base model."""

import dataclasses
from pathlib import Path

import torch
from peft import PeftConfig
from safetensors.torch import load_file
from transformers import PreTrainedTokenizerBase

from sparsemerge.training.base_model import record_base_tensors
from sparsemerge.training.coordinate_map import FILE_NAME, CoordinateMap
from sparsemerge.training.fingerprints import check_base_config, check_base_model, check_tokenizer
from sparsemerge.training.language_model import LanguageModelTrainer, ModelOptions, load_trainer
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.settings import TrainerSettings
from sparsemerge.training.validation import check_initialization


def load_saved_trainer(
    directory: Path, options: ModelOptions, batch_size: int | None = None
) -> tuple[LanguageModelTrainer, PreTrainedTokenizerBase, TrainerSettings, AdapterLayout]:
    """Loads and checks the base model of the adapter in `directory`. The model's adapter is newly initialized."""
    settings = TrainerSettings.read_file(directory)
    settings = dataclasses.replace(settings, batch_size=batch_size or settings.batch_size)
    config = PeftConfig.from_pretrained(directory)
    config.inference_mode = False
    check_initialization(config.to_dict())
    trainer, tokenizer = load_trainer(config, settings, options)
    check_base_model(trainer.model, settings.base_model_samples, config.base_model_name_or_path)
    check_base_config(trainer.model, settings.base_model_config)
    check_tokenizer(tokenizer, settings, config.base_model_name_or_path)
    tensors = load_file(directory / "adapter_model.safetensors")
    shapes = [{"name": name, "shape": list(tensor.shape)} for name, tensor in tensors.items()]
    layout = AdapterLayout(trainer.model, shapes)
    record_base_tensors(trainer.model, layout)
    return trainer, tokenizer, settings, layout


def read_plain_values(directory: Path, layout: AdapterLayout) -> torch.Tensor:
    """Returns the directory's PEFT tensors as a flat float32 vector."""
    tensors = load_file(directory / "adapter_model.safetensors")
    return torch.cat([tensors.pop(name).flatten().float() for name in layout.names])


def read_coordinate_map(directory: Path, layout: AdapterLayout) -> CoordinateMap:
    """Returns the directory's map, or the identity if it has none."""
    path = directory / FILE_NAME
    return CoordinateMap.read_file(path, layout) if path.exists() else CoordinateMap({})
