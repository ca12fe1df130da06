"""`adapter` and `adapters` in a run's directory: the newest result, and the earlier ones."""

import dataclasses
import itertools
import logging
import os
import shutil
import time
from pathlib import Path
from typing import Any

from sparsemerge.agent.client import ObsoleteTaskError
from sparsemerge.agent.connection import AgentConnection
from sparsemerge.durable import replace_file, sync_path
from sparsemerge.training.run_record import RunRecord

logger = logging.getLogger(__name__)

ADAPTER_NAME, STAGING_NAME = "adapter", "adapter.new"
MODEL_CARD = """---
library_name: peft
---

# {title} {record.version} of the sparsemerge run {record.run_id}

Load it with `peft.PeftModel.from_pretrained` onto the base model that `adapter_config.json` names.
Training without differential privacy can make it reproduce the members' text, so share it only as they have agreed.
"""


def log_result(run_id: str, result: dict[str, Any]) -> None:
    """Warns unless the agent's `result` is the last version, selected on held-out contracts."""
    version, last_version = result["version"], result["last_version"]
    if result.get("is_undecided"):
        logger.warning(
            "the result of run %s is undecided, because too few members have compared version %d with the start; "
            "the member's adapter is not replaced, but the operator can export any version",
            run_id,
            last_version,
        )
        return
    if version != last_version:
        logger.warning("the result is version %d, because the members did not accept version %d", version, last_version)
    if result.get("is_public"):
        logger.warning("the result is unverified on contracts: a private run compares its versions only on public text")


def write_model_card(directory: Path, title: str, record: RunRecord) -> None:
    """Replaces PEFT's blank template. `title` precedes the number of the version in `record`."""
    (directory / "README.md").write_text(MODEL_CARD.format(title=title, record=record))


def install_adapter(run_directory: Path, record: RunRecord) -> None:
    """Labels the staged adapter with `record` and makes it `adapter`, durably. Another result moves to `adapters`."""
    directory, staging_directory = run_directory / ADAPTER_NAME, run_directory / STAGING_NAME
    previous = RunRecord.read_file(directory)
    if previous and previous.run_id == record.run_id and previous.step_count > record.step_count:
        record = dataclasses.replace(previous, version=record.version)  # The member's training.json was lost.
    record.write_file(staging_directory)
    write_model_card(staging_directory, "Version", record)
    for path in (*staging_directory.iterdir(), staging_directory):
        sync_path(path)
    if previous and (previous.run_id, previous.version) == (record.run_id, record.version):
        # The user may have added files to the directory, or linked it to another file system.
        for path in staging_directory.iterdir():
            replace_file(directory / path.name, path.read_bytes())
        shutil.rmtree(staging_directory)
    else:
        if directory.exists():
            _archive_adapter(directory, previous)
        staging_directory.rename(directory)
    sync_path(run_directory)
    logger.info("the final adapter is in %s (version %d)", directory, record.version)


def _archive_adapter(directory: Path, record: RunRecord | None) -> None:
    saved_time = time.strftime("%Y%m%d-%H%M%S", time.gmtime(directory.stat().st_mtime))
    name = f"{saved_time}-{record.run_id}-version-{record.version}" if record else saved_time
    (archive_directory := directory.parent / "adapters").mkdir(exist_ok=True)
    # A copy of an archived adapter can have its modification time.
    names = itertools.chain([name], (f"{name}.{index}" for index in itertools.count(2)))
    archive_path = next(path for item in names if not os.path.lexists(path := archive_directory / item))
    logger.info("the previous adapter is now in %s", directory.rename(archive_path))
    sync_path(archive_directory)


def deliver_result(connection: AgentConnection, run_id: str) -> dict[str, Any] | None:
    """Makes `adapter` the result of a replaced run, and returns its description, or None if the cluster lacks it."""
    run_directory = connection.client.run_directory
    held = RunRecord.read_file(run_directory / ADAPTER_NAME)
    held_version = held.version if held and held.run_id == run_id else None
    try:
        result = connection.repeat_request(lambda: connection.client.get_adapter(run_id, held_version))
    except ObsoleteTaskError as error:
        logger.warning("the result of run %s is not delivered: %s", run_id, error)
        return None
    log_result(run_id, result)
    if result["adapter_path"]:
        record = RunRecord.resume_run(run_directory, run_id)
        record.version = result["version"]
        install_adapter(run_directory, record)
    return result
