"""Refuses a binary Word file with a property that anydoc ignores. The names are those of [MS-DOC].

The properties are found by their bytes, which an image can have too, and not at their position in the text.
"""

import itertools
import re

from sparsemerge.documents.extraction import is_illegible

UNSUPPORTED_PROPERTIES = {
    "hidden text": rb"\x3c\x08[\x01\x81]",  # sprmCFVanish
    "tracked deletions": rb"\x00\x08[\x01\x81].{0,250}\x63\x48",  # sprmCFRMarkDel, sprmCIbstRMarkDel
    "doubly struck-through text": rb"\x53\x2a[\x01\x81]",  # sprmCFDStrike
    "tiny text": rb"\x43\x4a[\x01-\x04]\x00",  # sprmCHps
    "characters of a symbol font": rb"\x09\x6a.\x00.[\x00\xf0]",  # sprmCSymbol
}
INDEXED_COLORS = [None, "000000", "0000ff", "00ffff", "00ff00", "ff00ff", "ff0000", "ffff00", "ffffff"]
INDEXED_COLORS += ["000080", "008080", "008000", "800080", "800000", "808000", "808080", "c0c0c0"]
# sprmCShd, sprmPShd, sprmTDefTableShd and its variants: a size, and for each area two colors and a pattern.
SHADINGS = rb"(?:\x71\xca|\x4d\xc6|[\x0c\x12\x16\x60\x70-\x72]\xd6).((?:...[\0\xff]...[\0\xff].[\0\xff])+)"


def find_unsupported_property(content: bytes) -> str | None:
    """Returns a description of the first such property."""

    def find_values(pattern: bytes) -> set[bytes]:
        return set(re.findall(pattern, content, re.DOTALL))

    for description, pattern in UNSUPPORTED_PROPERTIES.items():
        if find_values(pattern):
            return description
    # Word adds sprmCIco, the nearest indexed color, to each sprmCCv.
    colors = [value.hex() for value in find_values(rb"\x70\x68(...)\0")]
    indexed = [INDEXED_COLORS[value[0]] for value in find_values(rb"\x42\x2a([\0-\x10])(?!.{0,80}\x70\x68)")]
    highlights = [INDEXED_COLORS[value[0]] for value in find_values(rb"\x0c\x2a([\0-\x10])")]  # sprmCHighlight
    areas = {value[start : start + 10] for value in find_values(SHADINGS) for start in range(0, len(value), 10)}
    shadings = [(area[:3] if area[8] == 1 else area[4:7]).hex() for area in areas if area[8] == 1 or not area[7]]
    for value in find_values(rb"(?:\x66\x48|\x2d\x44)(.[\0\x01])") if not areas else ():  # sprmCShd80, sprmPShd80
        shadings.append(INDEXED_COLORS[int.from_bytes(value, "little") >> 5] or "ffffff")
    combinations = itertools.product({None, *colors, *indexed}, {None, *highlights}, {None, *shadings})
    is_hidden = any(is_illegible(*combination, None) for combination in combinations)
    return "text in the color of its background" if is_hidden else None
