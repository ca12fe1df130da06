"""Creates the adapter directory from which an operator starts a run."""

import shutil
import tempfile
from pathlib import Path

from peft import PeftModel
from transformers import PreTrainedTokenizerBase

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.fingerprints import compute_tokenizer_digest, sample_base_model
from sparsemerge.training.revisions import find_commit
from sparsemerge.training.settings import TrainerSettings
from sparsemerge.training.validation import check_initialization


def save_initial_adapter(
    model: PeftModel,
    tokenizer: PreTrainedTokenizerBase,
    output_directory: str | Path,
    *,
    sequence_length: int = TrainerSettings.sequence_length,
    batch_size: int = TrainerSettings.batch_size,
    objective: str = "text",
) -> None:
    """Saves the active adapter as a PEFT directory, with the base model's commit and fingerprints.

    Args:
        model: The PEFT model whose active adapter becomes version 0.
        tokenizer: The tokenizer that every member must use.
        output_directory: A new or empty directory.
        sequence_length: Tokens per sequence in `sparsemerge-train`.
        batch_size: Sequences per step in `sparsemerge-train`.
        objective: What every member trains: "text", "completion", "chat", or the name of an objective of your own.
    """
    position_count = getattr(model.config.get_text_config(), "max_position_embeddings", sequence_length)
    if sequence_length > position_count:
        raise SparsemergeError(
            f"sequence_length is {sequence_length}, but the base model reads at most {position_count}"
        )
    if sequence_length < 2 or batch_size < 1:
        raise SparsemergeError(f"{sequence_length=} and {batch_size=}, expected at least 2 and 1")
    if objective == "chat" and not tokenizer.chat_template:
        raise SparsemergeError(
            f"objective is 'chat', but the tokenizer {tokenizer.name_or_path!r} has no chat template; "
            "choose an instruction-tuned base model, or the objective 'completion'"
        )
    output_directory = Path(output_directory)
    if output_directory.exists() and any(output_directory.iterdir()):
        raise SparsemergeError(f"output_directory {output_directory} is not empty; choose a new directory")
    digest = compute_tokenizer_digest(tokenizer, objective)
    settings = TrainerSettings(sequence_length, batch_size, digest, sample_base_model(model), objective)
    check_initialization(model.active_peft_config.to_dict())
    model.active_peft_config.revision = find_commit(model, settings.base_model_samples)

    output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=output_directory) as staging_directory:
        # PEFT saves an adapter that is not named "default" in a subdirectory.
        model.save_pretrained(staging_directory, selected_adapters=model.active_adapters, save_embedding_layers=False)
        for path in list(Path(staging_directory).rglob("adapter_*")):
            if path.is_file():
                shutil.move(path, output_directory)
    settings.write_file(output_directory)
