"""What the readers of all formats share."""

import dataclasses
import errno
from pathlib import Path
from typing import Any, NamedTuple

from tinycss2.color3 import RGBA, parse_color

from sparsemerge.documents.storage import format_location

MAXIMUM_TINY_POINTS = 2
# Text is legible if it differs from its background by this much, of 255, in red, green or blue.
MINIMUM_CONTRAST = 40
# The reasons for which a file is quarantined.
REASONS = {
    "ink": "a line, a picture or another character crosses the text, and may strike it through",
    "covered": "the text is in the file, but a picture or shape may cover it, or it is illegible",
    "ocr": "the text is an invisible layer on an image, which may show other words",
    "script": "the page has a script, which is not run and may hide any text",
    "style-sheet": "the page has a remote, missing or imported style sheet that may hide text, or one that adds words",
    "markup": "the file has deleted, hidden or shaded text of a kind that may remain in what is read",
    "table": "the file has a text column, but may hold other data than contracts",
    "archive": "the file is an archive, and may be a backup",
    "email": "the file is an email, and may be private correspondence",
}
ROMAN_NUMERALS = {1000: "m", 900: "cm", 500: "d", 400: "cd", 100: "c", 90: "xc", 50: "l", 40: "xl"}
ROMAN_NUMERALS |= {10: "x", 9: "ix", 5: "v", 4: "iv", 1: "i"}

# The names and the values that exclusions match. A value can be nested.
Fields = tuple[tuple[str, Any], ...]
# The name of a field whose value is the absolute path of a container's member. No record can have it.
MEMBER_PATH_FIELD = "\0path"


@dataclasses.dataclass(frozen=True)
class Problem:
    """Input that is not used. docs/contracts.md lists the values of `kind`.

    It `is_temporary` if its cause is outside the file, such as a permission or a missing renderer. A file that
    `exceeds_limit` has text that other programs can read. `checksum` is that of a file whose content is not read.
    """

    location: str
    kind: str
    detail: str
    is_temporary: bool = False
    fields: Fields = ()
    exceeds_limit: bool = False
    checksum: str = ""

    def is_retried(self, path: Path) -> bool:
        """Reports whether the next scan must read the file at `path` again. Its share may have been unmounted."""
        return self.is_temporary or (self.kind, self.location) == ("unreadable", str(path))

    def __str__(self) -> str:
        return f"{format_location(self.location)!r} is {self.kind}: {self.detail}"


class LimitError(ValueError):
    """An intact file exceeds a limit of the readers."""


def format_checksum(byte_count: int, crc: int) -> str:
    """Identifies a file's bytes by their CRC-32, which a ZIP archive also lists for a member with a password."""
    return f"{byte_count} {crc}" if byte_count and crc else ""


def describe_access_error(location: str, error: OSError) -> Problem:
    """A broken link, a file that was just deleted and an invalid offset in a file are not temporary."""
    is_temporary = error.errno not in (errno.ENOENT, errno.ENOTDIR, errno.ELOOP, errno.EINVAL)
    return Problem(location, "unreadable", str(error.strerror or error), is_temporary)


class Doubt(NamedTuple):
    """A `passage` that may be hidden or struck, or "" for the whole text. `reason` is one of REASONS."""

    reason: str
    passage: str = ""
    page_number: int | None = None


@dataclasses.dataclass(frozen=True)
class Extraction:
    """A document's text. `omissions` maps a kind of Problem to a detail that never quotes the omitted text."""

    text: str
    omissions: dict[str, str] = dataclasses.field(default_factory=dict)
    # The local files on which the text depends, including missing ones.
    linked_paths: tuple[Path, ...] = ()
    linked_digest: bytes = b""
    doubts: tuple[Doubt, ...] = ()


def describe_hidden_text(character_count: int) -> dict[str, str]:
    """Returns the omissions of a document with `character_count` hidden characters."""
    detail = f"{character_count} characters of hidden or struck-through text are skipped"
    return {"partly hidden": detail} if character_count else {}


def parse_opaque_color(value: str | None) -> list[float] | None:
    """Returns the levels, of 255, of a color of CSS, HTML or Word. A hexadecimal color needs no number sign."""
    color = parse_color(f"#{value}") or parse_color((value or "").replace("darkYellow", "olive"))
    return [255 * channel for channel in color[:3]] if isinstance(color, RGBA) and color.alpha == 1 else None


def format_list_number(marker: str, number: int) -> str:
    """Returns a number such as "iv". `marker` is a list style of CSS or Word, such as lower-roman or upperletter."""
    label = str(number)
    if marker.endswith(("alpha", "latin", "letter")) and 0 < number < 4000:
        repetitions, index = divmod(number - 1, 26)
        label = chr(ord("a") + index) * (repetitions + 1)
    elif marker.endswith("roman") and 0 < number < 4000:
        label = ""
        for value, numeral in ROMAN_NUMERALS.items():
            repetitions, number = divmod(number, value)
            label += numeral * repetitions
    return label.upper() if marker.startswith("upper") else label
