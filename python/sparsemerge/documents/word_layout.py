"""Renders a document, to find the text of its markup that overflows, is covered or is crossed."""

import bisect
import copy
import re
import unicodedata

from lxml import etree

from sparsemerge.documents.extraction import Doubt
from sparsemerge.documents.package import WORD_NAMESPACE, Package, W, compile_xpath, remove_elements
from sparsemerge.documents.pdf import HYPHEN_MARKS, read_characters
from sparsemerge.documents.renderers import convert_with_libreoffice

# The PDF omits the lines that overflow a text box, or a row or frame of fixed height, and a text box outside the page.
# LibreOffice also omits a box that states no size, which limits nothing.
CONTAINERS = compile_xpath(
    "(//w:txbxContent[not(parent::v:textbox/parent::v:shape[not(@style)])]"
    " | //w:tr[w:trPr/w:trHeight/@w:hRule = 'exact']//w:tc"
    " | //w:p[w:pPr/w:framePr[@w:hRule = 'exact'][not(@w:dropCap != 'none')]])[.//w:t]"
)
LAST_PARAGRAPH = compile_xpath("(descendant-or-self::w:p[.//w:t[normalize-space()]])[last()]")
DELETED_ELEMENTS = compile_xpath("//w:tr[w:trPr/w:del] | //w:del | //w:moveFrom | //w:rPr/w:ins | //w:rPr/w:moveTo")
JOINED_PARAGRAPHS = compile_xpath("//w:p[w:pPr/w:rPr[w:del or w:moveFrom]][following-sibling::*[1]/self::w:p]")
# A tiny marker ends each container. It proves that all text fits, also in a script whose glyphs PDFium cannot decode.
MARKER_RUN = '<r xmlns="{0}" xmlns:w="{0}"><rPr><sz w:val="2"/></rPr><t xml:space="preserve"> .Q{1}Q</t></r>'
MARKER = re.compile(r"\.?(Q\d+Q)")
# Each character of Thai, Chinese and Japanese is a word, because a line can end after any of them.
UNSPACED_SCRIPTS = "\u0e00-\u0eff\u2e80-\ud7ff"
WORD = re.compile(rf"\d+|[{UNSPACED_SCRIPTS}]|[^\W\d_{UNSPACED_SCRIPTS}]+")
LINE = re.compile(r"[^\r\n]+")


class Layout:
    """LibreOffice's rendering of `original`, or else of `package`, whose main part `part_name` has `root`."""

    def __init__(self, package: Package, part_name: str, root: etree._Element, original: bytes | None) -> None:
        for index, container in enumerate(CONTAINERS(root := copy.deepcopy(root))):
            for paragraph in LAST_PARAGRAPH(container):
                paragraph.append(etree.XML(MARKER_RUN.format(WORD_NAMESPACE, index)))
        parts = {part_name: root}
        for kind in ("footnotes", "endnotes", "header", "footer"):
            parts |= package.parse_related_parts(part_name, kind)
        for part in parts.values():
            _accept_changes(part)
        content = original or package.replace_parts({name: etree.tostring(part) for name, part in parts.items()})
        rendering = convert_with_libreoffice(content, "pdf", "lay it out")
        pages = list(read_characters(rendering))
        self._markers = {marker for text, _ in pages for marker in MARKER.findall(text)}
        self._pages = [(MARKER.sub(lambda marker: " " * len(marker[0]), text), reasons) for text, reasons in pages]
        self._text = _normalize_text(" ".join(text for text, _ in self._pages))

    def remove_overflow(self, text: str, container_index: int) -> str:
        """Returns the longest prefix of a container's `text` that is rendered."""
        if f"Q{container_index}Q" in self._markers:
            return text
        words = list(WORD.finditer(text))
        index = bisect.bisect(words, False, key=lambda word: _normalize_text(text[: word.end()]) not in self._text)
        return text if index == len(words) else f"{text[: words[index].start()]}\n"

    def list_doubts(self, omitted_text: str) -> tuple[Doubt, ...]:
        """Returns the lines with hidden or crossed words, unless those are exactly the markup's `omitted_text`."""
        doubts, characters = [], ""
        for page_number, (text, reasons) in enumerate(self._pages, start=1):
            for line in LINE.finditer(text):
                indices = [index for index in reasons.keys() & range(*line.span()) if WORD.match(text[index])]
                characters += "".join(text[index] for index in indices)
                passage = " ".join(line[0].translate(HYPHEN_MARKS).split())
                doubts += [
                    Doubt(reason, passage, page_number) for reason in sorted({*map(reasons.__getitem__, indices)})
                ]
        return () if sorted(_normalize_text(characters)) == sorted(_normalize_text(omitted_text)) else tuple(doubts)


def _accept_changes(root: etree._Element) -> None:
    """LibreOffice would draw insertions in their author's color, and move the text that follows a deletion."""
    for paragraph in JOINED_PARAGRAPHS(root):
        following = paragraph.getnext()
        index = int(following.find(f"{W}pPr") is not None)
        following[index:index] = [child for child in paragraph if child.tag != f"{W}pPr"]
        paragraph.getparent().remove(paragraph)
    remove_elements(root, DELETED_ELEMENTS(root))
    etree.strip_tags(root, f"{W}ins", f"{W}moveTo")
    etree.strip_elements(
        root, f"{W}rPrChange", *(f"{W}move{side}Range{end}" for side in ("From", "To") for end in ("Start", "End"))
    )


def _normalize_text(text: str) -> str:
    return unicodedata.normalize("NFKC", "".join(WORD.findall(text))).casefold()
