"""Reads a .docx file. Its markup says what is hidden or deleted, and LibreOffice shows what a drawing covers."""

import functools
import re
from collections.abc import Iterable

from lxml import etree

from sparsemerge.documents.extraction import Doubt, Extraction, LimitError, describe_hidden_text, parse_opaque_color
from sparsemerge.documents.package import Package, W, compile_xpath, get_value, remove_elements
from sparsemerge.documents.symbol_fonts import decode_symbol, decode_symbols
from sparsemerge.documents.word_layout import IS_CLIPPING, Containers, list_layout_doubts
from sparsemerge.documents.word_numbering import Numbering
from sparsemerge.documents.word_properties import (
    FALSE_VALUES,
    PROPERTY_TAGS,
    Properties,
    Styles,
    is_marked_hidden,
    is_tiny,
    lacks_contrast,
)

SKIPPED_TAGS = {*PROPERTY_TAGS, f"{W}del", f"{W}moveFrom", f"{W}sdtPr", f"{W}rt"}
CHARACTERS = {"tab": "\t", "ptab": "\t", "br": "\n", "cr": "\n", "noBreakHyphen": "-"}
EQUATION_OPERATORS = {"den": "/", "sup": "^", "sub": "_"}
# NUL encloses a computed field or an equation's operand. It becomes a space where words would run together.
WORD_BOUNDARY = re.compile(r"(?<=[^\W_]|[.:)])\0+(?=\w)")
# DrawingML and VML objects that can cover text, strike it through, or give it a background of its own color.
IS_FLOATING = compile_xpath("boolean(*[@behindDoc] | v:*[contains(@style, 'absolute')])")
# The drawings, and the members of groups, that are hidden in Word's selection pane. LibreOffice draws them.
HIDDEN_DRAWINGS = compile_xpath(
    "(//w:drawing/* | //w:drawing//*[local-name() = 'wsp' or local-name() = 'grpSp'])[*/@hidden[. = '1' or . = 'true']]"
    " | //v:*[contains(translate(@style, ' ', ''), 'visibility:hidden')][not(v:imagedata)]"
)
HAS_FLOATING_DRAWING = compile_xpath("boolean(//w:drawing/*[@behindDoc] | //w:pict/*[contains(@style, 'absolute')])")
# Embedded objects, and pictures and charts that are at least $width_points wide.
FIGURES = compile_xpath(
    "//w:object | //w:drawing/*[*/@cx >= 12700 * $width_points]//*[local-name() = 'pic' or local-name() = 'chart']"
    " | //w:pict/*[v:imagedata][not(substring-before(substring-after(@style, 'width:'), 'pt') < $width_points)]"
)
HAS_DELETED_MARK = compile_xpath("boolean(w:pPr/w:rPr[w:del or w:moveFrom])")
# Of merged cells, only the first is displayed.
IS_UNDISPLAYED_CELL = compile_xpath("boolean(w:tcPr[w:cellDel or (w:vMerge | w:hMerge)[not(@w:val = 'restart')]])")
IS_DROP_CAP = compile_xpath("boolean(w:pPr/w:framePr/@w:dropCap[. != 'none'])")
IS_NUMBER_CELL = compile_xpath(
    "boolean(parent::w:tc[count(w:p) = 1][not(.//w:t[normalize-space()] | .//w:delText | .//w:vanish)])"
)
ENDS_EMPTY_FIELD = compile_xpath("(. | ../following-sibling::*[w:t or w:fldChar][1]/*)/@w:fldCharType = 'end'")
# These fields store a value as their result, but display nothing.
UNDISPLAYED_FIELD = re.compile(r"\s*(SET|ASK)\s", re.IGNORECASE)
DIAGRAM_ID = etree.XPath("string(@*[local-name() = 'dm'])")


class WordReader:
    """Converts the elements of one document to text. `hidden_count` characters were removed before.

    With `closes_fields`, each paragraph ends the open fields, because some writers omit the end of a field.
    """

    def __init__(self, package: Package, hidden_count: int = 0, closes_fields: bool = False) -> None:
        self._package, self._hidden_count, self._closes_fields = package, hidden_count, closes_fields
        self._needs_layout, self._is_doubtful, self._containers = False, closes_fields, Containers()
        self._create_second_reader = functools.partial(WordReader, package, hidden_count, closes_fields=True)
        documents = package.parse_related_parts("", "officeDocument")
        if [root.tag for root in documents.values()] != [f"{W}document"]:
            raise ValueError("it is a ZIP archive without a Word or OpenDocument text")
        ((self._name, self._root),) = documents.items()
        drawings = HIDDEN_DRAWINGS(self._root)
        self._hidden_count += sum(len(text) for drawing in drawings for text in drawing.itertext(f"{W}t"))
        remove_elements(self._root, drawings)
        self._numbering, self._styles = Numbering(package, self._name), Styles(self._parse_part("styles"))
        self._defaults = self._styles.defaults
        for background in self._root.iterfind(f"{W}background"):
            self._defaults["shading"] = background.get(f"{W}color", "")
        headers = package.parse_related_parts(self._name, "header")
        self._has_floating_drawings = any(map(HAS_FLOATING_DRAWING, [self._root, *headers.values()]))
        self._note_references: set[tuple[str, str]] = set()
        # The instruction of each open field whose displayed result has not begun.
        self._instructions: list[str] = []
        self._result_depths: list[int] = []  # The number of enclosing instructions of each open field result.
        self._selected_entry = ""
        # The text of a drop cap or before a deleted paragraph mark, which belongs to the next paragraph.
        self._pending_text = ""
        self._omitted_runs: list[str] = []  # Those that LibreOffice draws, with a strike or illegibly.

    def extract_text(self, original: bytes | None = None) -> Extraction:
        """Returns the visible body and notes. `original` is the file before its conversion, which moves drawings."""
        text = self._read_elements(self._root, self._defaults)
        for kind in ("footnote", "endnote"):
            notes = {(kind, note.get(f"{W}id")): note for note in self._parse_part(f"{kind}s")}
            text += self._read_elements([notes[key] for key in notes if key in self._note_references], self._defaults)
        if self._instructions:
            return self._create_second_reader().extract_text(original)
        doubts = []
        if text and (self._needs_layout or self._containers):
            omitted_text = "".join(self._omitted_runs)
            doubts = list_layout_doubts(self._package, self._name, self._root, original, self._containers, omitted_text)
        doubts += [Doubt("markup")] * self._is_doubtful
        omissions = describe_hidden_text(self._hidden_count)
        if FIGURES(self._root, width_points=280 if text else 0):  # Narrower pictures are usually logos or signatures.
            omissions["partly unsupported" if text else "scanned"] = "any text in its pictures or objects needs OCR"
        return Extraction("\n".join(filter(None, map(str.strip, text.split("\n")))), omissions, doubts=tuple(doubts))

    def _parse_part(self, kind: str) -> etree._Element:
        return next(iter(self._package.parse_related_parts(self._name, kind).values()), etree.Element(kind))

    def _read_elements(self, elements: Iterable[etree._Element], properties: Properties) -> str:
        return "".join([self._read_element(item, properties) for item in elements if item.tag not in SKIPPED_TAGS])

    def _read_container(self, element: etree._Element, properties: Properties) -> str:
        read_content = self._read_paragraph if element.tag.endswith("}p") else self._read_elements
        text = read_content(element, self._styles.resolve_properties(element, properties))
        if element.tag != f"{W}r" and text.strip() and IS_CLIPPING(element):
            self._containers[element] = " ".join(text.split())
        return text

    def _read_element(self, element: etree._Element, properties: Properties) -> str:
        match name := element.tag.rpartition("}")[2]:
            case "r" | "p" | "tbl" | "txbxContent":
                return self._read_container(element, properties)
            case "t":
                return self._filter_text(decode_symbols(properties.get("rFonts", ""), element.text or ""), properties)
            case "tr":
                if element.find(f"{W}trPr/{W}del") is not None:
                    return ""
                return f"\n{self._read_elements(element, properties)}\n"
            case "tc":
                if IS_UNDISPLAYED_CELL(element):
                    return ""
                text = self._read_container(element, properties).strip()
                return text and f"{text}\t"
            case "oMath" | "e" | "num" | "den" | "sup" | "sub":
                text = self._read_elements(element, properties)
                return text and f"{EQUATION_OPERATORS.get(name, '')}\0{text}\0"
            case "sym":
                symbol = decode_symbol(element.get(f"{W}font", ""), int(element.get(f"{W}char", "0"), 16))
                return self._filter_text(symbol, properties)
            case "fldSimple" if UNDISPLAYED_FIELD.match(element.get(f"{W}instr", "")):
                return ""
            case "fldChar" | "fldSimple" if element.find(f".//{W}t") is None:
                text = self._filter_text(self._read_field(element, properties), properties)
                return text and f"\0{text}\0"
            case "instrText" if self._instructions:
                self._instructions[-1] += element.text or ""
            case "AlternateContent":  # The alternatives have the same text.
                alternatives = [item for item in element if item.find(f".//{W}*") is not None]
                return self._read_elements(alternatives[:1], properties)
            case "altChunk":
                raise LimitError("it embeds another document; open it in Word and save it again")
            case _ if element.getparent().tag == f"{W}r" and is_marked_hidden(properties):
                self._hidden_count += sum(map(len, element.itertext(f"{W}t")))
                return ""
            case "footnoteReference" | "endnoteReference" if not self._instructions:
                self._note_references.add((name.removesuffix("Reference"), element.get(f"{W}id")))
            case "relIds":  # SmartArt has its text in another part.
                parts = self._package.parse_related_parts(self._name, "diagramData", DIAGRAM_ID(element))
                return self._read_elements((item for root in parts.values() for item in root.iter("{*}p")), properties)
            case "drawing" | "pict" | "object":
                self._needs_layout |= IS_FLOATING(element)
                return self._read_elements(element, self._defaults | {"drawing": name})
        return CHARACTERS.get(name) or self._read_elements(element, properties)

    def _read_field(self, element: etree._Element, properties: Properties) -> str:
        """Returns the displayed text of the fields that store no result: drop-down lists, check boxes and numbers."""
        if (kind := element.get(f"{W}fldCharType")) == "begin":
            self._instructions.append("")
            index = int(get_value(element, "w:ffData/w:ddList/w:result", "0"))
            self._selected_entry = get_value(element, f"w:ffData/w:ddList/w:listEntry[{index + 1}]")
            if (box := element.find(f"{W}ffData/{W}checkBox")) is not None:
                states = [item.get(f"{W}val", "1") for name in ("checked", "default") for item in box.iter(W + name)]
                self._selected_entry = "☐" if [*states, "0"][0] in FALSE_VALUES else "☒"
            return ""
        if kind == "end" and self._result_depths[-1:] == [len(self._instructions)]:
            self._result_depths.pop()
            return ""
        if not self._instructions or not kind:
            return self._numbering.count_field(element.get(f"{W}instr", ""), properties)
        if kind == "separate" and UNDISPLAYED_FIELD.match(self._instructions[-1]):
            return ""
        instruction, entry, self._selected_entry = self._instructions.pop(), self._selected_entry, ""
        self._result_depths += [len(self._instructions)] if kind == "separate" else []
        return entry or (self._numbering.count_field(instruction, properties) if ENDS_EMPTY_FIELD(element) else "")

    def _read_paragraph(self, paragraph: etree._Element, properties: Properties) -> str:
        is_deleted = HAS_DELETED_MARK(paragraph)
        is_section_break = paragraph.find(f"{W}pPr/{W}sectPr") is not None and paragraph.find(f".//{W}t") is None
        label, level = ("", None) if is_deleted or is_section_break else self._numbering.count_paragraph(properties)
        is_label_hidden = label and self._styles.is_label_hidden(paragraph, properties, level)
        text, self._pending_text = self._pending_text, ""
        text += WORD_BOUNDARY.sub(" ", self._read_elements(paragraph, properties)).replace("\0", "")
        if self._closes_fields:
            self._instructions, self._result_depths = [], []
        if (is_deleted or IS_DROP_CAP(paragraph)) and next(paragraph.itersiblings(f"{W}p"), None) is not None:
            text, self._pending_text = "", text
        if not text.strip() and not (label.strip("-") and IS_NUMBER_CELL(paragraph)):
            return ""
        if is_label_hidden:
            self._hidden_count, label = self._hidden_count + len(label), ""
        return f"\n{label} {text.strip()}\n"

    def _filter_text(self, text: str, properties: Properties) -> str:
        """Returns "" if the markup shows that a reader cannot see `text`."""
        if self._instructions:
            return ""
        is_hidden = is_marked_hidden(properties)
        if not is_hidden and text.strip():
            is_hidden = is_tiny(properties)
            if lacks_contrast(properties):
                # A table style or a drawing can paint another background, but not over that of the run itself.
                is_decided = properties.keys().isdisjoint(("tblStyle", "drawing")) and not self._has_floating_drawings
                is_decided |= any(parse_opaque_color(properties.get(key)) for key in ("highlight", "character_shading"))
                is_hidden |= is_decided
                self._needs_layout |= not is_hidden
            # The cells to which each region applies are not determined.
            for region in self._styles.list_region_styles(properties.get("tblStyle", "")):
                self._is_doubtful |= is_marked_hidden(region) or is_tiny(region) or lacks_contrast(region)
                self._needs_layout |= lacks_contrast(region | properties) or lacks_contrast(properties | region)
        self._hidden_count += len(text) * is_hidden
        self._omitted_runs += [text] * (is_hidden and properties.get("vanish", "0") in FALSE_VALUES)
        return "" if is_hidden else text
