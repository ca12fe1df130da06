"""The rows of all table formats, and the names of their trained columns."""

import re
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

from sparsemerge.documents.extraction import Fields

# One of this many first rows must name the columns. A spreadsheet can have a title, and JSON can omit a field.
MAXIMUM_TITLE_ROWS = 10
TEXT_COLUMN = re.compile(r"([\w .-]*[ _.-]|contract|document|full|)(text|content|body)")
CONVERSATION_COLUMNS = {"messages", "conversations", "conversation"}
COLUMN_PAIRS = ({"prompt", "completion"}, {"instruction", "output"})
# A record is trained on some of these: see list_trained_names.
TRAINED_FIELDS = {"text", "prompt", "completion", "instruction", "input", "output", "history", *CONVERSATION_COLUMNS}
EXPECTED_COLUMNS = 'it needs a column "text", "messages", or both "prompt" and "completion"'


class Row(NamedTuple):
    """A line or row. `cells` are its fields, or the reason why it has none.

    Exclusions also match `alternative_cells`, which it has under another possible quoting or encoding of its file.
    """

    number: int
    cells: Fields | str
    alternative_cells: Fields = ()
    exceeds_limit: bool = False


def has_standard_names(names: Iterable[str]) -> bool:
    """Reports whether `names` include the trained fields of a record of JSON Lines."""
    keys = {name.strip().lower() for name in names}
    return "text" in keys or bool(CONVERSATION_COLUMNS & keys) or any(pair <= keys for pair in COLUMN_PAIRS)


def create_renamer(names: Iterable[str]) -> Callable[[str], str] | None:
    """Returns None unless it is evident which of the columns `names` are trained on."""
    keys = [name.strip().lower() for name in names]
    if has_standard_names(keys):
        return (lambda name: name.strip().lower()) if keys.count("text") < 2 else None
    if len(text_keys := list(filter(TEXT_COLUMN.fullmatch, keys))) != 1:
        return None
    return lambda name: "text" if (key := name.strip().lower()) in text_keys else key


def list_trained_names(record: dict[str, Any]) -> tuple[str, ...]:
    """Returns the TRAINED_FIELDS of the first form that `record` has. Exclusions match all others."""
    if isinstance(record.get("text"), str):
        return ("text",)
    for name in ("messages", "conversations", "conversation"):
        if isinstance(record.get(name), list):
            return (name,)
    if all(isinstance(record.get(name), list | str) for name in ("prompt", "completion")):
        return "prompt", "completion"
    if all(isinstance(record.get(name), str) for name in ("instruction", "output")):
        return "instruction", "output", "input", *["history"] * isinstance(record.get("history"), list)
    return ()
