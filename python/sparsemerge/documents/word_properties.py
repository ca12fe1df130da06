"""Resolves the formatting of a Word document, and tells from it whether text is legible."""

import functools
import itertools
import re
from collections.abc import Iterator

from lxml import etree

from sparsemerge.documents.extraction import MAXIMUM_TINY_POINTS, MINIMUM_CONTRAST, parse_opaque_color
from sparsemerge.documents.package import W, compile_xpath, get_value

MAXIMUM_STYLE_DEPTH = 32
POINTS_PER_UNIT = {"pt": 1, "mm": 2.83, "cm": 28.3, "in": 72, "pc": 12, "pi": 12}
FALSE_VALUES = ("0", "false", "off")
PROPERTY_TAGS = (f"{W}tblPr", f"{W}tcPr", f"{W}pPr", f"{W}rPr")
# Whether the glyphs of a w14:textFill have neither a fill nor an outline. Its alpha is a transparency.
IS_TRANSPARENT = compile_xpath(
    "(*[local-name() = 'noFill'] or *[local-name() = 'solidFill']/*/*[local-name() = 'alpha']/@* >= 90000)"
    " and not(../*[local-name() = 'textOutline']/*[local-name() = 'solidFill' or local-name() = 'gradFill'])"
)

# These give the background of a table, or show that only a rendering can.
BACKGROUND_PROPERTIES = ("shading", "tblStyle", "drawing")
# The bits of w:tblLook's value, by the attribute that overrides each. Word assumes DEFAULT_TABLE_LOOK without it.
TABLE_LOOK_BITS = {"firstRow": 5, "lastRow": 6, "firstColumn": 7, "lastColumn": 8, "noHBand": 9, "noVBand": 10}
DEFAULT_TABLE_LOOK = "04A0"
IS_HEADER_ROW = compile_xpath("boolean(w:trPr/w:tblHeader[not(@w:val = '0' or @w:val = 'false' or @w:val = 'off')])")
CORNER_REGIONS = {
    ("firstRow", "firstCol"): "nwCell",
    ("firstRow", "lastCol"): "neCell",
    ("lastRow", "firstCol"): "swCell",
    ("lastRow", "lastCol"): "seCell",
}

# Maps the name of a property element, such as "color", to its value.
Properties = dict[str, str]


class Styles:
    """The w:style elements below `root`."""

    def __init__(self, root: etree._Element) -> None:
        self._styles = {style.get(f"{W}styleId"): style for style in root.iter(f"{W}style")}
        self._styles[""] = root.find(f"{W}style[@{W}type='paragraph'][@{W}default='1']")
        self._get_style = functools.cache(self._resolve_style)
        self._get_region_style = functools.cache(self._resolve_region_style)
        self._get_cell_styles = functools.cache(self._resolve_cell_styles)
        self.defaults = next(map(_read_properties, root.iter(f"{W}rPrDefault")), {})

    def resolve_properties(self, element: etree._Element, inherited: Properties) -> Properties:
        """Returns the properties of a table, cell, paragraph or run."""
        own = _read_properties(element)
        style_id = own.get("pStyle", "") if element.tag == f"{W}p" else own.get("rStyle") or own.get("tblStyle")
        if element.tag == f"{W}tbl":  # The style of an outer table does not format the text of a nested one.
            inherited = self.defaults | {name: inherited[name] for name in BACKGROUND_PROPERTIES if name in inherited}
        if element.tag == f"{W}tc" and (table := next(element.iterancestors(f"{W}tbl"), None)) is not None:
            return inherited | self._get_cell_styles(table).get(element, {}) | own
        return inherited | self._get_style(style_id) | own

    def is_label_hidden(self, paragraph: etree._Element, properties: Properties, level: etree._Element) -> bool:
        """Reports whether the list's `level` hides or strikes the number of `paragraph`, or its mark strikes it."""
        for mark in paragraph.iterchildren(f"{W}pPr"):
            properties = self.resolve_properties(mark, properties)
        # A hidden mark joins two paragraphs, as a style separator does, and the number remains.
        strikes: Properties = {name: properties[name] for name in ("strike", "dstrike") if name in properties}
        return is_marked_hidden(self.resolve_properties(level, strikes))

    def _resolve_cell_styles(self, table: etree._Element) -> dict[etree._Element, Properties]:
        """Returns the conditional formatting that the style of `table` gives each cell."""
        style_id, styles = get_value(table, "w:tblPr/w:tblStyle"), dict[etree._Element, Properties]()
        for cell, region in _list_cell_regions(table, self.resolve_properties(table, {})) if style_id else ():
            styles.setdefault(cell, {}).update(self._get_region_style(style_id, region))
            if cell.find(f"{W}tcPr/{W}shd") is not None:  # It overrides the style even if it has no fill.
                styles[cell].pop("shading", None)
        return styles

    def _resolve_region_style(self, style_id: str, region: str, depth: int = 0) -> Properties:
        if not style_id or (style := self._styles.get(style_id)) is None or depth > MAXIMUM_STYLE_DEPTH:
            return {}
        inherited = self._resolve_region_style(get_value(style, "w:basedOn"), region, depth + 1)
        return inherited | next(map(_read_properties, style.iterfind(f"{W}tblStylePr[@{W}type='{region}']")), {})

    def _resolve_style(self, style_id: str | None, depth: int = 0) -> Properties:
        if style_id is None or (style := self._styles.get(style_id)) is None or depth > MAXIMUM_STYLE_DEPTH:
            return {}
        inherited = self._resolve_style(get_value(style, "w:basedOn") or None, depth + 1)
        return inherited | _read_properties(style)


def _list_cell_regions(table: etree._Element, properties: Properties) -> Iterator[tuple[etree._Element, str]]:
    """Yields each cell with each type of w:tblStylePr that applies to it, in ascending precedence.

    The type "wholeTable" is omitted, because its fill is not rendered.
    """
    look = table.find(f"{W}tblPr/{W}tblLook")
    attributes = {f"{W}val": DEFAULT_TABLE_LOOK} if look is None else look.attrib
    mask = int(value, 16) if re.fullmatch("[0-9A-Fa-f]+", value := attributes.get(f"{W}val", "")) else 0
    flags = {
        name
        for name, bit in TABLE_LOOK_BITS.items()
        if attributes.get(W + name, str(mask >> bit & 1)) not in FALSE_VALUES
    }

    def get_region(index: int, count: int, axis: str, direction: str) -> str:
        if index == 0 and f"first{axis}" in flags:
            return f"first{axis[:3]}"
        if index == count - 1 and f"last{axis}" in flags:
            return f"last{axis[:3]}"
        band_size = properties.get(f"tblStyle{axis[:3]}BandSize", "1")
        if f"no{direction[0]}Band" in flags or not band_size.isdecimal() or not int(band_size):
            return ""
        return f"band{(index - (f'first{axis}' in flags)) // int(band_size) % 2 + 1}{direction}"

    rows = list(_list_children(table, f"{W}tr"))
    # All repeated header rows count as the first row.
    header_count = max(1, len(list(itertools.takewhile(IS_HEADER_ROW, rows))) * ("firstRow" in flags))
    for row_index, row in enumerate(rows, start=1 - header_count):
        row_region = get_region(max(0, row_index), len(rows) + 1 - header_count, "Row", "Horz")
        cells = list(_list_children(row, f"{W}tc"))
        for column_index, cell in enumerate(cells):
            column_region = get_region(column_index, len(cells), "Column", "Vert")
            pair = row_region, column_region
            regions = *(pair if "band" in row_region else reversed(pair)), CORNER_REGIONS.get(pair)
            yield from ((cell, region) for region in regions if region)


def _list_children(parent: etree._Element, tag: str) -> Iterator[etree._Element]:
    """Yields the children with `tag`, including those in wrappers such as content controls."""
    for child in parent:
        yield from [child] if child.tag == tag else _list_children(child, tag)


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
    """Reports whether the text is hidden, struck through or transparent."""
    names = "vanish", "strike", "dstrike", "transparent"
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
