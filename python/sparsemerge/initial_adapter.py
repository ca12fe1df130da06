"""Creates the adapter directory from which an operator starts a run, and reads its sparsemerge.json."""

import dataclasses
import json
import shutil
import tempfile
from pathlib import Path
from typing import Any

from peft import PeftModel
from transformers import PreTrainedTokenizerBase

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.fingerprints import compute_tokenizer_digest, sample_base_model

FORMAT_VERSION = 1


@dataclasses.dataclass(frozen=True)
class TrainerSettings:
    """The content of sparsemerge.json, which the cluster passes to every member."""

    sequence_length: int = 256
    batch_size: int = 4
    tokenizer_digest: str | None = None
    base_model_samples: dict[str, list[float]] = dataclasses.field(default_factory=dict)

    @classmethod
    def from_specification(cls, specification: dict[str, Any]) -> "TrainerSettings":
        """Returns the run's settings. A run whose adapter directory had no sparsemerge.json has no fingerprints."""
        fields = dict(specification.get("trainer") or {"format_version": FORMAT_VERSION})
        format_version = fields.pop("format_version", None)
        if format_version != FORMAT_VERSION:
            raise SparsemergeError(
                f"the run's sparsemerge.json has format_version {format_version}, expected {FORMAT_VERSION}; "
                "install the same sparsemerge release as the operator"
            )
        return cls(**fields)


def save_initial_adapter(
    model: PeftModel,
    tokenizer: PreTrainedTokenizerBase,
    output_directory: str | Path,
    *,
    sequence_length: int = TrainerSettings.sequence_length,
    batch_size: int = TrainerSettings.batch_size,
) -> None:
    """Saves the active adapter as a PEFT directory, with fingerprints of the base model and the tokenizer.

    Args:
        model: The PEFT model whose active adapter becomes version 0.
        tokenizer: The tokenizer that every member must use.
        output_directory: A new or empty directory.
        sequence_length: Tokens per sequence in `sparsemerge-train`.
        batch_size: Sequences per step in `sparsemerge-train`.
    """
    position_count = getattr(model.config, "max_position_embeddings", sequence_length)
    if sequence_length > position_count:
        raise SparsemergeError(
            f"sequence_length is {sequence_length}, but the base model reads at most {position_count}"
        )
    output_directory = Path(output_directory)
    if output_directory.exists() and any(output_directory.iterdir()):
        raise SparsemergeError(f"output_directory {output_directory} is not empty; choose a new directory")
    output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=output_directory) as staging_directory:
        # PEFT saves an adapter that is not named "default" in a subdirectory.
        model.save_pretrained(staging_directory, selected_adapters=model.active_adapters, save_embedding_layers=False)
        for path in list(Path(staging_directory).rglob("adapter_*")):
            if path.is_file():
                shutil.move(path, output_directory)
    digest = compute_tokenizer_digest(tokenizer)
    settings = TrainerSettings(sequence_length, batch_size, digest, sample_base_model(model))
    content = {"format_version": FORMAT_VERSION, **dataclasses.asdict(settings)}
    (output_directory / "sparsemerge.json").write_text(json.dumps(content))
