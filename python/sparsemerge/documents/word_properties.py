"""Resolves the formatting of a Word document, and tells from it whether text is legible."""

import functools
import re

from lxml import etree

from sparsemerge.documents.extraction import MAXIMUM_TINY_POINTS, MINIMUM_CONTRAST, parse_opaque_color
from sparsemerge.documents.package import W, compile_xpath, get_value

MAXIMUM_STYLE_DEPTH = 32
POINTS_PER_UNIT = {"pt": 1, "mm": 2.83, "cm": 28.3, "in": 72, "pc": 12, "pi": 12}
FALSE_VALUES = ("0", "false", "off")
PROPERTY_TAGS = (f"{W}tblPr", f"{W}tcPr", f"{W}pPr", f"{W}rPr")
DEFAULT_PARAGRAPH_STYLES = compile_xpath(
    "w:style[@w:type = 'paragraph'][@w:default[. = '1' or . = 'true' or . = 'on']]"
)
# Whether the glyphs of a w14:textFill have neither a fill nor an outline. Its alpha is a transparency.
IS_TRANSPARENT = compile_xpath(
    "(*[local-name() = 'noFill'] or *[local-name() = 'solidFill']/*/*[local-name() = 'alpha']/@* >= 90000)"
    " and not(../*[local-name() = 'textOutline']/*[local-name() = 'solidFill' or local-name() = 'gradFill'])"
)

# These give the background of a table, or show that only a rendering can.
BACKGROUND_PROPERTIES = ("shading", "tblStyle", "drawing")

# Maps the name of a property element, such as "color", to its value.
Properties = dict[str, str]


class Styles:
    """The w:style elements below `root`."""

    def __init__(self, root: etree._Element) -> None:
        self._styles = {style.get(f"{W}styleId"): style for style in root.iter(f"{W}style")}
        self._styles[""] = next(iter(DEFAULT_PARAGRAPH_STYLES(root)), None)
        self._get_style = functools.cache(self._resolve_style)
        self.list_region_styles = functools.cache(self._list_region_styles)
        self.defaults = next(map(_read_properties, root.iter(f"{W}rPrDefault")), {})

    def resolve_properties(self, element: etree._Element, inherited: Properties) -> Properties:
        """Returns the properties of a table, cell, paragraph or run."""
        own = _read_properties(element)
        style_id = own.get("pStyle", "") if element.tag == f"{W}p" else own.get("rStyle") or own.get("tblStyle")
        if element.tag == f"{W}tbl":  # The style of an outer table does not format the text of a nested one.
            inherited = self.defaults | {name: inherited[name] for name in BACKGROUND_PROPERTIES if name in inherited}
        return inherited | self._get_style(style_id) | own

    def is_label_hidden(self, paragraph: etree._Element, properties: Properties, level: etree._Element) -> bool:
        """Reports whether the list's `level` hides or strikes the number of `paragraph`, or its mark strikes it."""
        for mark in paragraph.iterchildren(f"{W}pPr"):
            properties = self.resolve_properties(mark, properties)
        # A hidden mark joins two paragraphs, as a style separator does, and the number remains.
        strikes: Properties = {name: properties[name] for name in ("strike", "dstrike") if name in properties}
        return is_marked_hidden(self.resolve_properties(level, strikes))

    def _list_region_styles(self, style_id: str, depth: int = 0) -> list[Properties]:
        """Returns the formatting that a table style has for some cells, such as those of the first row."""
        if not style_id or (style := self._styles.get(style_id)) is None or depth > MAXIMUM_STYLE_DEPTH:
            return []
        inherited = self._list_region_styles(get_value(style, "w:basedOn"), depth + 1)
        regions = [*inherited, *map(_read_properties, style.iterfind(f"{W}tblStylePr"))]
        return [self._get_style(style_id) | region for region in regions]

    def _resolve_style(self, style_id: str | None, depth: int = 0) -> Properties:
        if style_id is None or (style := self._styles.get(style_id)) is None or depth > MAXIMUM_STYLE_DEPTH:
            return {}
        inherited = self._resolve_style(get_value(style, "w:basedOn") or None, depth + 1)
        return inherited | _read_properties(style)


def _read_properties(owner: etree._Element) -> Properties:
    """Returns what a table, cell, paragraph, run or style sets. A paragraph's w:rPr applies only to its mark."""
    result: Properties = {}
    for group in owner.iterchildren(*PROPERTY_TAGS):
        for item in group:
            name, value = item.tag.rpartition("}")[2], item.get(f"{W}val")
            if name == "numPr":
                result |= {key: number for key in ("numId", "ilvl") if (number := get_value(item, f"w:{key}"))}
            elif name == "shd":
                if value != "nil" and (fill := _blend_shading(item)):
                    result["character_shading" if group.tag == f"{W}rPr" else "shading"] = fill
            elif name == "textFill":
                result["transparent"] = str(int(IS_TRANSPARENT(item)))
            elif value := item.get(f"{W}ascii") if name == "rFonts" else value or "1" * (name != "lang"):
                result[name] = value
    return result


def _blend_shading(shading: etree._Element) -> str:
    """Returns the mean color of a w:shd element, or "" if it paints nothing. Its pattern is black by default."""
    pattern, fill = shading.get(f"{W}val", "").replace("solid", "pct100"), shading.get(f"{W}fill", "auto")
    if not (match := re.fullmatch(r"pct(\d+)", pattern)):
        return "" if fill == "auto" else fill
    share = int(match[1]) / 100
    colors = parse_opaque_color(shading.get(f"{W}color")) or [0] * 3, parse_opaque_color(fill) or [255] * 3
    return "".join(f"{round(share * front + (1 - share) * back):02x}" for front, back in zip(*colors, strict=True))


def is_tiny(properties: Properties) -> bool:
    """Reports whether the glyphs are too small or too narrow to be read."""
    return _is_tiny(properties.get("sz", "24"), properties.get("w", "100"))


def lacks_contrast(properties: Properties) -> bool:
    """Reports whether the text has the color of the background that `properties` give."""
    return _lacks_contrast(*map(properties.get, ("color", "highlight", "character_shading", "shading")))


def is_marked_hidden(properties: Properties) -> bool:
    """Reports whether the text is hidden, deleted, struck through or transparent."""
    names = "vanish", "strike", "dstrike", "transparent", "del", "moveFrom"
    return any(properties.get(name, "0") not in FALSE_VALUES for name in names)


@functools.lru_cache(maxsize=1024)
def _is_tiny(size: str, width_percent: str) -> bool:
    """`size` is in half-points, unless it has a unit."""
    number, unit = re.findall(r"([\d.]*)(\D*)$", size)[0]
    size_points = float(number or 24) * POINTS_PER_UNIT.get(unit, 0.5)
    return size_points * (float(width_percent.rstrip("%")) / 100 or 1) <= MAXIMUM_TINY_POINTS


@functools.lru_cache(maxsize=1024)
def _lacks_contrast(*colors: str | None) -> bool:
    """The automatic text color is white in a dark paragraph or cell, but stays black under a highlight."""
    text, highlight, character_shading, shading = map(parse_opaque_color, colors)
    background = highlight or character_shading or (text and shading) or (255, 255, 255)
    contrast = max(abs(first - second) for first, second in zip(text or (0, 0, 0), background, strict=True))
    return contrast < MINIMUM_CONTRAST
