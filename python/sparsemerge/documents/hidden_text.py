"""Prepares a package for anydoc, which would return and number text that a word processor does not display."""

import functools
import io
import re
import zipfile
from collections.abc import Iterator
from typing import Any

from lxml import etree

from sparsemerge.documents.covers import OPEN_DOCUMENT_SHAPES, mark_open_document_drawing, mark_word_drawing
from sparsemerge.documents.extraction import get_attribute, is_illegible, parse_length, replace_own_text
from sparsemerge.documents.list_counters import number_open_document_items, share_word_counters
from sparsemerge.documents.symbol_fonts import decode_own_text, decode_symbol

MAXIMUM_EXPANDED_BYTES = 512 << 20
REMOVED_TAG = "removed"
CONTENT_PART = re.compile(r"(?!customXml/|docProps/).*\.xml", re.IGNORECASE)
MAXIMUM_STYLE_DEPTH = 32
# Maps an element of Word's run properties to the attribute that has its value.
WORD_PROPERTIES = {"vanish": "val", "color": "val", "highlight": "val", "sz": "val", "w": "val", "rFonts": "ascii"}
WORD_CONTAINERS = ("{*}tbl", "{*}tc", "{*}p", "{*}r", "{*}txbxContent")
# The parts of a table that its style formats differently, with their bits in w:tblLook.
TABLE_PARTS = {"firstCol": 0x80, "lastCol": 0x100, "firstRow": 0x20, "lastRow": 0x40}
# The fallback of a DrawingML shape has its theme color as a value.
TEXT_BOX_FILL = etree.XPath(
    "../../@fillcolor | ancestor::*[local-name() = 'AlternateContent'][1]//@fillcolor"
    " | ../../*/*[local-name() = 'solidFill']/*[local-name() = 'srgbClr']/@val"
)
ALTERNATIVE_TEXT_TAGS = "{urn:oasis:names:tc:opendocument:xmlns:svg-compatible:1.0}*"
FALSE_VALUES = ("0", "false", "off")

Format = dict[str, Any]


def _get_name(element: etree._Element) -> str:
    return element.tag.rpartition("}")[2]


def remove_hidden_elements(content: bytes) -> tuple[bytes, int]:
    """Returns a Word or OpenDocument package without hidden text, and the number of characters removed."""
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        if sum(entry.file_size for entry in archive.infolist()) > MAXIMUM_EXPANDED_BYTES:
            raise ValueError(f"it expands to more than {MAXIMUM_EXPANDED_BYTES >> 20} MiB")
        parts = {name: archive.read(name) for name in archive.namelist() if CONTENT_PART.fullmatch(name)}
        parser = etree.XMLParser(resolve_entities=False)
        try:
            roots = {name: etree.fromstring(part.lstrip(), parser) for name, part in parts.items() if part.strip()}
        except etree.XMLSyntaxError as error:
            raise ValueError(f"it has a password or is damaged: {error}") from error
        remove_text = _remove_open_document_text if "content.xml" in roots else _remove_word_text
        character_count = sum(remove_text(list(roots.values())))
        correct_counters = number_open_document_items if "content.xml" in roots else share_word_counters
        correct_counters(list(roots.values()))
        output = io.BytesIO()
        with zipfile.ZipFile(output, "w") as result:
            for name in dict.fromkeys(archive.namelist()):
                if name in roots:
                    etree.strip_elements(roots[name], REMOVED_TAG, with_tail=False)
                result.writestr(name, etree.tostring(roots[name]) if name in roots else archive.read(name))
    return output.getvalue(), character_count


def _remove_element(element: etree._Element) -> int:
    """Returns the number of its characters."""
    character_count = sum(map(len, element.itertext()))
    element.clear(keep_tail=True)
    element.tag = REMOVED_TAG
    return character_count


def _read_word_format(owner: etree._Element) -> Format:
    """Returns what the properties of a container or style set. A paragraph's w:rPr applies only to its mark."""
    result: Format = {}
    for properties in owner.iterchildren("{*}tblPr", "{*}tcPr", "{*}pPr", "{*}rPr"):
        for item in properties.iterchildren("{*}*"):
            if (name := _get_name(item)) in WORD_PROPERTIES:
                if value := get_attribute(item, WORD_PROPERTIES[name], default="1" if name == "vanish" else None):
                    result[name] = value
            elif name in ("rStyle", "pStyle", "tblStyle"):
                result["style"] = get_attribute(item, "val")
            elif name == "shd":
                key = "character_shading" if _get_name(properties) == "rPr" else "shading"
                fill = get_attribute(item, "color" if get_attribute(item, "val") == "solid" else "fill", default="auto")
                result |= {} if fill == "auto" or get_attribute(item, "val") == "nil" else {key: fill}
            elif name == "textFill" and item.find("{*}noFill") is not None:
                result["vanish"] = "1"
    return result


def _list_table_parts(cell: etree._Element, table: etree._Element) -> tuple[str, ...]:
    look, row = table.find("{*}tblPr/{*}tblLook"), next(cell.iterancestors("{*}tr"), cell)
    bits = int(get_attribute(look, "val") or "a0", 16)
    neighbors = [item.itersiblings(item.tag, preceding=flag) for item in (cell, row) for flag in (True, False)]
    pairs = zip(TABLE_PARTS.items(), neighbors, strict=True)
    return tuple(part for (part, bit), others in pairs if bits & bit and next(others, None) is None)


def _compute_word_formats(roots: list[etree._Element]) -> dict[etree._Element, Format]:
    """Returns the format of each container, which inherits from the enclosing one and from its style."""
    styles = {get_attribute(style, "styleId"): style for root in roots for style in root.iterfind("{*}style")}

    @functools.cache
    def resolve_style(style_id: str | None, parts: tuple[str, ...] = (), depth: int = 0) -> Format:
        if style_id is None or (style := styles.get(style_id)) is None or depth > MAXIMUM_STYLE_DEPTH:
            return {}
        result = resolve_style(get_attribute(style.find("{*}basedOn"), "val"), parts, depth + 1)
        variants = {get_attribute(variant, "type"): variant for variant in style.iterfind("{*}tblStylePr")}
        for owner in (style, *(variants[part] for part in parts if part in variants)):
            result = result | _read_word_format(owner)
        return result

    backgrounds = (item for root in roots for item in root.iterfind("{*}background"))
    page = {"shading": get_attribute(next(backgrounds, None), "color")}
    formats: dict[etree._Element, Format] = {}
    for element in (element for root in roots for element in root.iter(WORD_CONTAINERS)):
        inherited = next((formats[item] for item in element.iterancestors() if item in formats), page)
        own, name = _read_word_format(element), _get_name(element)
        if name == "tc" and (table := next(element.iterancestors("{*}tbl"), None)) is not None:
            own = resolve_style(_read_word_format(table).get("style"), _list_table_parts(element, table)) | own
        elif name == "txbxContent" and (fills := TEXT_BOX_FILL(element)):
            own = {"shading": fills[0].partition(" ")[0]}
        formats[element] = inherited | resolve_style(own.get("style")) | own
    return formats


def _remove_word_text(roots: list[etree._Element]) -> Iterator[int]:
    """Yields numbers of removed characters. It also converts to text the characters that anydoc omits."""
    if any(next(root.iter("{*}altChunk"), None) is not None for root in roots):
        raise ValueError("it embeds another document; open it in Word and save it again")
    formats, used_paragraphs = _compute_word_formats(roots), set()
    for run, style in ((element, style) for element, style in formats.items() if element.tag.endswith("}r")):
        if style.get("vanish", "0") not in FALSE_VALUES:
            yield from (_remove_element(child) for child in run.findall("{*}*") if _get_name(child) != "fldChar")
            continue
        size, width, font = style.get("sz", "24"), style.get("w", "100"), style.get("rFonts", "").lower()
        size_points = parse_length(size, default_unit_points=0.5) * (float(width.rstrip("%")) / 100 or 1)
        children = [child for child in run.iterchildren("{*}*") if not child.tag.endswith("}rPr")]
        for child in children:
            if (name := _get_name(child)) == "sym":
                code = int(get_attribute(child, "char") or "0", 16)
                child.text = decode_symbol(get_attribute(child, "font") or "", code)
            elif name == "t":
                decode_own_text(child, font)
            if name in ("sym", "noBreakHyphen"):
                child.tag, child.text = child.tag.removesuffix(name) + "t", child.text or "-"
        highlight = style["highlight"] if style.get("highlight", "none") != "none" else style.get("character_shading")
        if is_illegible(style.get("color"), highlight, style.get("shading"), size_points):
            yield from map(_remove_element, run.findall("{*}t"))
        if children and next(run.iterancestors("{*}del", "{*}moveFrom"), None) is None:
            used_paragraphs.update(run.iterancestors("{*}p"))
    # A section break, and a paragraph that is hidden or deleted with its mark, take no automatic number.
    for paragraph in (item for item in formats if item.tag.endswith("}p") and item not in used_paragraphs):
        for mark in paragraph.findall("{*}pPr"):
            is_hidden = (formats[paragraph] | _read_word_format(mark)).get("vanish", "0") not in FALSE_VALUES
            if is_hidden or next(mark.iter("{*}del", "{*}moveFrom", "{*}sectPr"), None) is not None:
                yield _remove_element(paragraph)
    for root in roots:
        yield from map(_remove_element, root.findall(".//{*}trPr/{*}del/../.."))
        for drawing in root.findall("{*}body//{*}drawing/*") + root.findall("{*}body//{*}r/{*}pict/*"):
            if next(drawing.iterancestors("{*}del"), None) is None and (marker := mark_word_drawing(drawing)):
                run = next(drawing.iterancestors("{*}r"))
                etree.SubElement(run, run.tag.removesuffix("r") + "t").text = marker


def _remove_open_document_text(roots: list[etree._Element]) -> Iterator[int]:
    """Yields numbers of removed characters."""
    roots = sorted(roots, key=lambda root: _get_name(root) == "document-content")  # Its styles take precedence.
    styles = {get_attribute(style, "name"): style for root in roots for style in root.iter("{*}style")}

    @functools.cache
    def resolve_style(name: str | None, depth: int = 0) -> Format:
        if name is None or (style := styles.get(name)) is None or depth > MAXIMUM_STYLE_DEPTH:
            return {}
        result = dict(resolve_style(get_attribute(style, "parent-style-name"), depth + 1))
        for properties in style.iterchildren("{*}*"):
            values = {key.rpartition("}")[2]: value for key, value in properties.items() if value != "transparent"}
            if _get_name(properties) == "text-properties" and "background-color" in values:
                values["highlight"] = values.pop("background-color")
            result |= {"background-color": values.get("fill-color")} if values.get("fill") == "solid" else {}
            result |= values | ({"color": None} if values.get("use-window-font-color") == "true" else {})
        return result

    def visit_element(element: etree._Element, inherited: Format, size_points: float) -> Iterator[int]:
        own = resolve_style(get_attribute(element, "style-name"))
        style, size = inherited | own, own.get("font-size", "")
        if size.endswith(("pt", "%")):
            size_points = float(size.rstrip("pt%")) * (size_points / 100 if "%" in size else 1)
        is_hidden = _get_name(element) in ("annotation", "hidden-text")
        is_hidden |= bool({"none", "condition", "false"} & {own.get("display"), get_attribute(element, "display")})
        fields = element.iter("{*}hidden-paragraph") if _get_name(element) in ("p", "h") else ()
        if is_hidden or any(get_attribute(field, "is-hidden") != "false" for field in fields):
            yield _remove_element(element)
        elif is_illegible(style.get("color"), style.get("highlight"), style.get("background-color"), size_points):
            yield replace_own_text(element)
        decode_own_text(element, style.get("font-name", "").rstrip("1"))  # LibreOffice numbers a font's variants.
        for child in element.iterchildren("{*}*"):
            yield from visit_element(child, style, size_points)
        if marker := mark_open_document_drawing(element, own):
            element.tail = marker + (element.tail or "")
        for paragraph in element.findall("{*}p") if _get_name(element) in OPEN_DOCUMENT_SHAPES else ():
            paragraph.text, paragraph.tail = f" {paragraph.text or ''}", " "  # anydoc reads these as spans.

    pages = (page for root in roots for page in root.iter("{*}page-layout-properties"))
    for body in roots[-1].iterfind("{*}body"):
        etree.strip_elements(body, ALTERNATIVE_TEXT_TAGS, with_tail=False)
        yield from visit_element(body, {"background-color": get_attribute(next(pages, None), "background-color")}, 12)
