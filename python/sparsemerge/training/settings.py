"""The content of sparsemerge.json, which the cluster passes to every member."""

import dataclasses
import json
from pathlib import Path
from typing import Any

from sparsemerge.errors import SparsemergeError

# Version 1 has only the first four fields.
FORMAT_VERSION = 2
BUILT_IN_OBJECTIVES = ("text", "completion", "chat")


@dataclasses.dataclass(frozen=True)
class TrainerSettings:
    """What the operator requires of every trainer. `objective` is None for a run that declares none."""

    sequence_length: int = 256
    batch_size: int = 4
    tokenizer_digest: str | None = None
    base_model_samples: dict[str, list[float]] = dataclasses.field(default_factory=dict)
    objective: str | None = None
    base_model_config: dict[str, Any] = dataclasses.field(default_factory=dict)
    probe_tokens: list[list[int]] = dataclasses.field(default_factory=list)

    @classmethod
    def from_specification(cls, specification: dict[str, Any]) -> "TrainerSettings":
        """Returns the run's settings. A run whose adapter directory had no sparsemerge.json has no fingerprints."""
        fields = dict(specification.get("trainer") or {"format_version": FORMAT_VERSION})
        format_version = fields.pop("format_version", None)
        if format_version not in (1, FORMAT_VERSION):
            raise SparsemergeError(
                f"the run's sparsemerge.json has format_version {format_version}, expected at most {FORMAT_VERSION}; "
                "install the same sparsemerge release as the operator"
            )
        if unknown := sorted(fields.keys() - {field.name for field in dataclasses.fields(cls)}):
            raise SparsemergeError(f"the run's sparsemerge.json has the unknown keys {unknown}; tell the operator")
        return cls(**fields)

    def write_file(self, adapter_directory: Path) -> None:
        """Writes the directory's sparsemerge.json."""
        content = {"format_version": FORMAT_VERSION, **dataclasses.asdict(self)}
        (adapter_directory / "sparsemerge.json").write_text(json.dumps(content))
