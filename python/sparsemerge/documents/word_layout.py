"""Renders a document, to find the text of its markup that overflows, is covered or is crossed."""

import functools
import re
import unicodedata

from lxml import etree

from sparsemerge.documents.extraction import Doubt
from sparsemerge.documents.package import WORD_NAMESPACE, Package, compile_xpath
from sparsemerge.documents.pdf import HYPHEN_MARKS, read_characters
from sparsemerge.documents.renderers import convert_with_libreoffice

# The PDF omits the lines that overflow a text box, or a row or frame of fixed height, and a text box outside the page.
# LibreOffice also omits a box that states no size, which limits nothing.
IS_CLIPPING = compile_xpath(
    "boolean(self::w:txbxContent[not(parent::v:textbox/parent::v:shape[not(@style)])]"
    " | self::w:tc[ancestor::w:tr/w:trPr/w:trHeight/@w:hRule = 'exact']"
    " | self::w:p/w:pPr/w:framePr[@w:hRule = 'exact'][not(@w:dropCap != 'none')])"
)
LAST_PARAGRAPH = compile_xpath("(descendant-or-self::w:p[.//w:t[normalize-space()]])[last()]")
# LibreOffice draws an insertion in its author's color, and a deletion moves the text that follows it.
HAS_TRACKED_CHANGES = compile_xpath("boolean(//w:del | //w:ins | //w:moveFrom | //w:moveTo | //w:rPrChange)")
# A tiny marker ends each container. It proves that all text fits, also in a script whose glyphs PDFium cannot decode.
MARKER_RUN = '<r xmlns="{0}" xmlns:w="{0}"><rPr><sz w:val="2"/></rPr><t xml:space="preserve"> .Q{1}Q</t></r>'
MARKER = re.compile(r"\.?Q(\d+)Q")
LINE = re.compile(r"[^\r\n]+")

# Maps each element that IS_CLIPPING to its text.
Containers = dict[etree._Element, str]


def list_layout_doubts(
    package: Package, name: str, root: etree._Element, original: bytes | None, containers: Containers, omitted_text: str
) -> list[Doubt]:
    """Renders `package`, whose main part `name` has `root`. The file from which it was converted is `original`.

    Returns the `containers` that overflow, and the lines with hidden or crossed words, unless those are exactly the
    markup's `omitted_text`.
    """
    notes = (part for kind in ("footnotes", "endnotes") for part in package.parse_related_parts(name, kind).values())
    if any(map(HAS_TRACKED_CHANGES, [root, *notes])):
        return [Doubt("markup")]
    for index, container in enumerate(containers):
        for paragraph in LAST_PARAGRAPH(container):
            paragraph.append(etree.XML(MARKER_RUN.format(WORD_NAMESPACE, index)))
    content, render_pages = package.replace_parts({name: etree.tostring(root)}), functools.cache(_render_pages)
    markers = {marker for text, _ in render_pages(content) for marker in MARKER.findall(text)} if containers else set()
    overflows = [Doubt("covered", text) for index, text in enumerate(containers.values()) if str(index) not in markers]
    doubts, characters = [], ""
    for page_number, (text, reasons) in enumerate(render_pages(original or content), start=1):
        for line in LINE.finditer(text := MARKER.sub(lambda marker: " " * len(marker[0]), text)):
            indices = [index for index in reasons.keys() & range(*line.span()) if text[index].isalnum()]
            characters += "".join(text[index] for index in indices)
            passage = " ".join(line[0].translate(HYPHEN_MARKS).split())
            doubts += [Doubt(reason, passage, page_number) for reason in sorted({reasons[index] for index in indices})]
    return overflows + doubts * (_sort_letters(characters) != _sort_letters(omitted_text))


def _render_pages(content: bytes) -> list[tuple[str, dict[int, str]]]:
    return list(read_characters(convert_with_libreoffice(content, "pdf", "lay it out")))


def _sort_letters(text: str) -> list[str]:
    return sorted(unicodedata.normalize("NFKC", "".join(filter(str.isalnum, text))).casefold())
