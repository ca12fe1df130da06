"""Finds the commit from which a base model was loaded, which transformers does not record."""

import contextlib
import logging
from pathlib import Path

import huggingface_hub.constants
from huggingface_hub.file_download import repo_folder_name
from peft import PeftModel

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.fingerprints import check_base_model

logger = logging.getLogger(__name__)


def find_commit(model: PeftModel, samples: dict[str, list[float]]) -> str | None:
    """Returns the commit in the Hugging Face cache whose weights have `samples`, or else the adapter's `revision`."""
    name, revision = model.active_peft_config.base_model_name_or_path, model.active_peft_config.revision
    if not name or Path(name).exists():
        return revision
    commits = []
    with contextlib.suppress(ValueError):  # The name is not that of a repository.
        path = huggingface_hub.try_to_load_from_cache(name, "config.json", revision=revision)
        commits = [Path(path).parent.name] if isinstance(path, str) else []
        if not revision:
            directory = Path(huggingface_hub.constants.HF_HUB_CACHE, repo_folder_name(repo_id=name, repo_type="model"))
            commits += sorted({snapshot.name for snapshot in directory.glob("snapshots/*")} - set(commits))
    for commit in commits:
        if len(commits) == 1 or _has_samples(model, commit, samples):
            return commit
    if not revision:
        logger.warning("the commit of %s is unknown, so members load its newest; set `revision` in the config", name)
    return revision


def _has_samples(model: PeftModel, commit: str, samples: dict[str, list[float]]) -> bool:
    name = model.active_peft_config.base_model_name_or_path
    try:
        candidate = model.get_base_model().from_pretrained(name, revision=commit, local_files_only=True, dtype="auto")
        check_base_model(candidate, samples, name)
    except (OSError, SparsemergeError):
        return False
    return True
