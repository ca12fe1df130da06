"""Finds the commit from which a base model was loaded, which transformers does not record, and compares them."""

import contextlib
import logging
from pathlib import Path

import huggingface_hub.constants
from huggingface_hub.file_download import repo_folder_name
from peft import PeftModel

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.fingerprints import find_changed_tensor
from sparsemerge.training.models import load_checkpoint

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


def check_checkpoint(model: PeftModel, commit: str | None, samples: dict[str, list[float]]) -> None:
    """Refuses a base model that members cannot obtain by loading its checkpoint, if that is on this machine."""
    name = model.active_peft_config.base_model_name_or_path
    if not name or not hasattr(model.get_base_model(), "from_pretrained"):
        return
    try:
        checkpoint, random_names = load_checkpoint(model, name, commit, local_files_only=True)
    except (SparsemergeError, TypeError):  # A custom class can need arguments.
        logger.warning("%s cannot be loaded from the default cache, so only the members compare it", name)
        return
    if names := sorted(random_names & samples.keys()):
        raise SparsemergeError(
            f"the checkpoint {name!r} lacks {names[0]}, so it is random at each load and would differ between the "
            "members and the export; add its module to modules_to_save, or load the model without it"
        )
    is_renumbered = getattr(model.active_peft_config, "layer_replication", None)
    if not is_renumbered and (tensor_name := find_changed_tensor(checkpoint, samples)):
        raise SparsemergeError(
            f"tensor {tensor_name} differs from the checkpoint {name!r}, which the members and the export load; "
            "save the changed base model with save_pretrained, and create the adapter on that copy"
        )


def _has_samples(model: PeftModel, commit: str, samples: dict[str, list[float]]) -> bool:
    name = model.active_peft_config.base_model_name_or_path
    try:
        checkpoint, random_names = load_checkpoint(model, name, commit, local_files_only=True)
    except SparsemergeError:
        return False
    return not find_changed_tensor(checkpoint, {key: samples[key] for key in samples.keys() - random_names})
