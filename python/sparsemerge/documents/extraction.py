"""What the readers of all formats share."""

import dataclasses

import chardet

# DOS, Macintosh and ISO code pages are absent, because the detector confuses them with Windows-1252.
TEXT_ENCODINGS = [
    *("ascii", "utf-8", "utf-8-sig", "utf-16", "utf-16-le", "utf-16-be", "utf-32"),
    *("cp1250", "cp1251", "cp1252", "cp1253", "cp1254", "cp932", "cp949", "gb18030"),
]
COLOR_NAMES = {"black": "000000", "000": "000000", "white": "ffffff", "fff": "ffffff"}
COLOR_NAMES |= dict.fromkeys(["auto", "none", "transparent"], "")
MAXIMUM_TINY_POINTS = 2
# Text is legible if it differs from its background by this much, of 255, in red, green or blue.
MINIMUM_CONTRAST = 40
ROMAN_NUMERALS = {
    **{1000: "m", 900: "cm", 500: "d", 400: "cd", 100: "c", 90: "xc", 50: "l", 40: "xl"},
    **{10: "x", 9: "ix", 5: "v", 4: "iv", 1: "i"},
}


@dataclasses.dataclass(frozen=True)
class Problem:
    """Input that is not used. docs/contracts.md lists the values of `kind`."""

    location: str
    kind: str
    detail: str

    def __str__(self) -> str:
        return f"{self.location!r} is {self.kind}: {self.detail}"


@dataclasses.dataclass(frozen=True)
class Extraction:
    """A document's text. `omissions` maps a kind of Problem to a detail that never quotes the omitted text."""

    text: str
    omissions: dict[str, str] = dataclasses.field(default_factory=dict)


def describe_hidden_text(character_count: int) -> dict[str, str]:
    """Returns the omissions of a document with `character_count` hidden characters."""
    detail = f"{character_count} characters of hidden or struck-through text are skipped"
    return {"partly hidden": detail} if character_count else {}


def is_illegible(color: str | None, background: str | None, size_points: float | None, is_in_table: bool) -> bool:
    """Reports whether text is tiny, or has the color of its background. None stands for the default value.

    A table or text box can have a background that the caller does not know.
    """
    color, background = ((value or "").lower().lstrip("#") for value in (color, background))
    color, background = (COLOR_NAMES.get(value, value) for value in (color, background))
    is_tiny = size_points is not None and size_points <= MAXIMUM_TINY_POINTS
    return is_tiny or (color or "000000") == (background or ("" if is_in_table else "ffffff"))


def detect_encoding(content: bytes) -> str:
    """Returns the name of the codec for `content`, which may be a prefix of a file."""
    encoding = chardet.detect(content, include_encodings=TEXT_ENCODINGS, max_bytes=len(content) + 1)["encoding"]
    return encoding if encoding and encoding != "ascii" else "utf-8"


def format_list_label(marker: str, number: int) -> str:
    """Returns a label such as "iv.". `marker` is bullet, decimal, or lower_ or upper_ followed by alpha or roman."""
    if marker == "bullet":
        return "-"
    label = str(number)
    if marker.endswith("alpha") and 0 < number < 4000:
        repetitions, index = divmod(number - 1, 26)
        label = chr(ord("a") + index) * (repetitions + 1)
    elif marker.endswith("roman") and 0 < number < 4000:
        label = ""
        for value, numeral in ROMAN_NUMERALS.items():
            repetitions, number = divmod(number, value)
            label += numeral * repetitions
    return f"{label.upper() if marker.startswith('upper') else label}."
