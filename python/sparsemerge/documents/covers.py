"""Handles the pictures and filled shapes that a word processor displays in front of text, without a page layout.

The reader of each format puts a marker at the anchor of a picture, and remove_covered_lines applies the markers.
"""

import re
from collections.abc import Mapping

from lxml import etree

from sparsemerge.documents.extraction import get_attribute, parse_length

# In points. Smaller shapes are check boxes and rules, and a letterhead ends in the top margin.
MINIMUM_WIDTH, MINIMUM_HEIGHT, TOP_MARGIN, MINIMUM_LINE_HEIGHT = 16, 6, 72, 10
MAXIMUM_LINE_LENGTH = 130
MARKER = re.compile("\ufdd0(-?\\d+),(-?\\d+)\ufdd0")  # U+FDD0 is a noncharacter.
OPEN_DOCUMENT_SHAPES = ("custom-shape", "rect", "ellipse", "circle", "polygon", "path")
LINE_SHAPE_TYPES = (20, *range(32, 41))


def remove_covered_lines(paragraphs: list[str]) -> tuple[list[str], int]:
    """Returns the paragraphs that no marked picture can reach, and the number of characters in the others."""
    texts, covered = [MARKER.sub("", paragraph).strip() for paragraph in paragraphs], set()
    for anchor, paragraph in enumerate(paragraphs):
        for top, bottom in MARKER.findall(paragraph):
            for indices, points in (range(anchor - 1, -1, -1), -int(top)), (range(anchor, len(texts)), int(bottom)):
                for index in indices[: max(points, 0)]:
                    covered |= {index} if points > MINIMUM_HEIGHT else set()
                    points -= MINIMUM_LINE_HEIGHT * (1 + len(texts[index]) // MAXIMUM_LINE_LENGTH)
    visible = [text for index, text in enumerate(texts) if text and index not in covered]
    return visible, sum(len(texts[index]) for index in covered)


def mark_word_drawing(drawing: etree._Element) -> str:
    """Applies _mark_cover to a child of w:drawing, or to a VML shape."""
    if drawing.xpath(".//*[starts-with(local-name(), 'alpha') and not(../../@dist)]"):
        return ""  # It is translucent. Only a shadow has `dist`.
    is_picture = next(drawing.iter("{*}blip", "{*}imagedata"), None) is not None
    has_content = is_picture or drawing.find(".//{*}t") is not None
    if drawing.find("{*}wrapNone") is not None and drawing.get("behindDoc") not in ("1", "true"):
        shapes = [shape for shape in drawing.iterfind(".//{*}wsp/{*}spPr") if shape.find("{*}noFill") is None]
        kinds = (get_attribute(shape.find("{*}prstGeom"), "prst") or "" for shape in shapes)
        if is_picture or not all(re.search("^line|Connector|Brace|Bracket|^arc", kind) for kind in kinds):
            extent, top = drawing.find("{*}extent"), drawing.findtext("{*}positionV/{*}posOffset")
            origin = top and get_attribute(drawing.find("{*}positionV"), "relativeFrom")
            lengths = [int(value or 0) / 12700 for value in (extent.get("cx"), extent.get("cy"), top)]
            return _mark_cover(has_content, origin, *lengths)
    style = dict(re.findall(r"([\w-]+): *([^;]*)", drawing.get("style", "")))
    is_clear = drawing.xpath("self::*[starts-with(@filled, 'f') or @*[local-name() = 'connectortype']] | */@opacity")
    is_wrapped = get_attribute(drawing.find("{*}wrap"), "type") not in (None, "none")
    if style.get("z-index", "-").startswith("-") or is_wrapped or (is_clear and not is_picture):
        return ""
    lengths = [parse_length(style.get(name)) for name in ("width", "height", "margin-top")]
    return _mark_cover(has_content, style.get("mso-position-vertical-relative", "text"), *lengths)


def mark_open_document_drawing(element: etree._Element, style: Mapping[str, str]) -> str:
    """Applies _mark_cover to an element with the graphic properties `style`."""
    if style.get("wrap") != "run-through" or style.get("run-through") == "background":
        return ""
    is_picture = element.find("{*}image") is not None
    is_filled = etree.QName(element).localname in OPEN_DOCUMENT_SHAPES and style.get("fill") != "none"
    is_opaque = style.get("image-opacity" if is_picture else "opacity", "100%") == "100%"
    has_text = any("".join(paragraph.itertext()) for paragraph in element.iter("{*}p"))
    if not ((is_picture or is_filled) and is_opaque) or get_attribute(element, "anchor-type") == "as-char":
        return ""
    lengths = (parse_length(get_attribute(element, name)) for name in ("width", "height", "y"))
    return _mark_cover(is_picture or has_text, style.get("vertical-rel", "paragraph"), *lengths)


def mark_office_art(shape: Mapping[str, int]) -> str:
    """Applies _mark_cover to a shape of an RTF or binary Word file. Its properties have the names that RTF uses."""
    is_behind = shape.get("shpfblwtxt") or shape.get("fBehindDocument")
    is_clear = not shape.get("fFilled", 1) or shape.get("fillOpacity", 2**16) < 2**16
    is_clear |= shape.get("shapeType") in LINE_SHAPE_TYPES
    if shape.get("shpwr") != 3 or is_behind or (is_clear and "pib" not in shape):
        return ""
    left, top, right, bottom = (shape.get(f"shp{side}", 0) / 20 for side in ("left", "top", "right", "bottom"))
    origin = {0: "margin", 1: "page"}.get(shape.get("posrelv", 2), "text")
    return _mark_cover("pib" in shape or "shptxt" in shape, origin, right - left, bottom - top, top)


def _mark_cover(has_content: bool, origin: str | None, width: float, height: float, top: float) -> str:
    """Refuses an empty shape. A picture or text box may be a signature or a stamp, so it gets a marker of its reach."""
    if width < MINIMUM_WIDTH or height < MINIMUM_HEIGHT or (origin == "page" and top + height <= TOP_MARGIN):
        return ""
    if not has_content:
        raise ValueError("an opaque shape may cover its text; save it as PDF")
    is_relative = origin in ("paragraph", "text")
    return f"\ufdd0{top if is_relative else -height:.0f},{top + height if is_relative else height:.0f}\ufdd0"
