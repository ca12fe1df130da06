"""What the readers of all formats share."""

import dataclasses
import functools
import re
from collections.abc import Callable

import chardet
from lxml import etree
from tinycss2.color3 import RGBA, parse_color

# DOS, Macintosh and ISO code pages are absent, because the detector confuses them with Windows-1252.
TEXT_ENCODINGS = ["ascii", "utf-8", "utf-8-sig", "utf-16", "utf-16-le", "utf-16-be", "utf-32"]
TEXT_ENCODINGS += ["cp1250", "cp1251", "cp1252", "cp1253", "cp1254", "cp932", "cp949", "gb18030"]
# Otherwise the only £ of a short English text can be taken for the Ł of Windows-1250.
PRIOR_CONFIDENCES: dict[str | None, float] = {"Windows-1252": 0.05}
POINTS_PER_UNIT = {"": 0.75, "px": 0.75, "pt": 1, "mm": 2.83, "cm": 28.3, "in": 72, "vw": 9.6, "vh": 6, "%": 9.6}
MAXIMUM_TINY_POINTS = 2
# Text is legible if it differs from its background by this much, of 255, in red, green or blue.
MINIMUM_CONTRAST = 40
ROMAN_NUMERALS = {1000: "m", 900: "cm", 500: "d", 400: "cd", 100: "c", 90: "xc", 50: "l", 40: "xl"}
ROMAN_NUMERALS |= {10: "x", 9: "ix", 5: "v", 4: "iv", 1: "i"}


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
    has_linked_files: bool = False


def describe_hidden_text(character_count: int) -> dict[str, str]:
    """Returns the omissions of a document with `character_count` hidden characters."""
    detail = f"{character_count} characters of hidden or struck-through text are skipped"
    return {"partly hidden": detail} if character_count else {}


@functools.lru_cache(maxsize=1024)
def is_illegible(color: str | None, highlight: str | None, shading: str | None, size_points: float | None) -> bool:
    """Reports whether a word processor's text is tiny or lacks contrast. A color is hexadecimal, a name, or automatic.

    The automatic text color is white in a dark paragraph or cell, but black under a highlight or character shading.
    """
    text, marker, fill = (_parse_office_color(value or "") for value in (color, highlight, shading))
    background = marker or (text and fill) or (1, 1, 1)
    contrast = max(abs(first - second) for first, second in zip(text or (0, 0, 0), background, strict=True))
    return 255 * contrast < MINIMUM_CONTRAST or (size_points is not None and size_points <= MAXIMUM_TINY_POINTS)


def _parse_office_color(value: str) -> tuple[float, ...] | None:
    color = parse_color(f"#{value}") or parse_color(value.replace("darkYellow", "olive"))
    return color[:3] if isinstance(color, RGBA) and color.alpha else None


def get_attribute(element: etree._Element | None, name: str, default: str | None = None) -> str | None:
    """Ignores the namespace, which differs between Strict and Transitional Open XML."""
    items = () if element is None else element.items()
    return next((value for key, value in items if key.rpartition("}")[2] == name), default)


def parse_length(value: str | None, default_unit_points: float = 0.75) -> float:
    """Converts a length such as "2cm" to points."""
    match = re.fullmatch(r"(-?\d*\.?\d+)([a-z]+)?", value or "")
    return float(match[1]) * POINTS_PER_UNIT.get(match[2], default_unit_points) if match else 0


def replace_own_text(element: etree._Element, convert: Callable[[str], str] = lambda _: "") -> int:
    """Converts, or by default removes, the text that is not in a child of `element`. Returns its previous length."""
    character_count = 0
    for node, attribute in [(element, "text"), *((child, "tail") for child in element)]:
        if (text := getattr(node, attribute) or "").strip():
            character_count += len(text.strip())
            setattr(node, attribute, convert(text))
    return character_count


def detect_encoding(content: bytes) -> str:
    """Returns the name of the codec for `content`, which may be a prefix of a file."""
    results = chardet.detect_all(content, ignore_threshold=True, include_encodings=TEXT_ENCODINGS, max_bytes=2**31)
    name = max(results, key=lambda item: item["confidence"] + PRIOR_CONFIDENCES.get(item["encoding"], 0))["encoding"]
    return name if name and name != "ascii" else "utf-8"


def decode_text(content: bytes) -> str:
    """Decodes a whole file."""
    return content.decode(detect_encoding(content))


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
