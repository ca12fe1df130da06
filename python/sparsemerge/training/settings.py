"""The content of sparsemerge.json, which the cluster passes to every member."""

import dataclasses
import json
from pathlib import Path
from typing import Any, TypedDict

from sparsemerge.errors import SparsemergeError

# Version 1 has only the first four fields, and version 2 lacks those from `conversations` on.
FORMAT_VERSION = 3
# A built-in objective is one of these, or several that are joined by "+".
RECORD_KINDS = ("text", "completion", "chat")


def list_record_kinds(objective: str | None) -> list[str]:
    """Returns the distinct parts of an objective such as "text+chat". A run that declares none trains on text."""
    return list(dict.fromkeys((objective or "text").split("+")))


class Conversation(TypedDict):
    """The tokens of a public prompt in the chat template, and of the base model's greedy answer."""

    prompt: list[int]
    answer: list[int]


@dataclasses.dataclass(frozen=True)
class TrainerSettings:
    """What the operator requires of every trainer.

    Attributes:
        objective: None for a run that declares none.
        conversations: Their answers end.
        loops: Their answers repeat a phrase, and are cut off.
        drafts: They ask for contract language, and are not rehearsed. Their answers are of any kind.
    """

    sequence_length: int = 256
    batch_size: int = 4
    tokenizer_digest: str | None = None
    base_model_samples: dict[str, list[float]] = dataclasses.field(default_factory=dict)
    objective: str | None = None
    base_model_config: dict[str, Any] = dataclasses.field(default_factory=dict)
    probe_tokens: list[list[int]] = dataclasses.field(default_factory=list)
    conversations: list[Conversation] = dataclasses.field(default_factory=list)
    loops: list[Conversation] = dataclasses.field(default_factory=list)
    drafts: list[Conversation] = dataclasses.field(default_factory=list)
    answer_divergence: float = 0.05

    @property
    def preserves_answers(self) -> bool:
        """Whether members rehearse the conversations. Any other objective is meant to change the answers."""
        return not {"text", "completion"}.isdisjoint(list_record_kinds(self.objective))

    @classmethod
    def from_specification(cls, specification: dict[str, Any]) -> "TrainerSettings":
        """Returns the run's settings. A run whose adapter directory had no sparsemerge.json has no fingerprints."""
        fields = dict(specification.get("trainer") or {"format_version": FORMAT_VERSION})
        format_version = fields.pop("format_version", None)
        if format_version not in range(1, FORMAT_VERSION + 1):
            raise SparsemergeError(
                f"the run's sparsemerge.json has format_version {format_version}, expected at most {FORMAT_VERSION}; "
                "install the same sparsemerge release as the operator"
            )
        if unknown := sorted(fields.keys() - {field.name for field in dataclasses.fields(cls)}):
            raise SparsemergeError(f"the run's sparsemerge.json has the unknown keys {unknown}; tell the operator")
        return cls(**fields)

    @classmethod
    def read_file(cls, adapter_directory: Path) -> "TrainerSettings":
        """Returns the settings of the directory's sparsemerge.json, or the defaults if it has none."""
        path = adapter_directory / "sparsemerge.json"
        return cls.from_specification({"trainer": json.loads(path.read_bytes()) if path.exists() else None})

    def write_file(self, adapter_directory: Path) -> None:
        """Writes the directory's sparsemerge.json, in version 2 if there is nothing to rehearse."""
        content = {"format_version": FORMAT_VERSION, **dataclasses.asdict(self)}
        if not self.conversations:
            content["format_version"] = 2
            del content["conversations"], content["loops"], content["drafts"], content["answer_divergence"]
        (adapter_directory / "sparsemerge.json").write_text(json.dumps(content))
