"""Reads word-processor files. LibreOffice converts every other format to .docx, so that there is one reader."""

import re
from pathlib import Path

from lxml import etree

from sparsemerge.documents.extraction import Extraction, decode_text
from sparsemerge.documents.html import extract_html_text
from sparsemerge.documents.package import Package
from sparsemerge.documents.renderers import convert_with_libreoffice
from sparsemerge.documents.word import WordReader

# Word 6 to 2003, Word 2, WordPerfect, RTF and Word 2003 XML. LibreOffice would import other bytes as plain text.
LEGACY_SIGNATURE = re.compile(rb"(?s)\xd0\xcf\x11\xe0|\xdb\xa5|\xffWPC|.{0,8}(\{\\rt|<\?xml.{0,200}Word\.Document)")
HTML_SIGNATURE = re.compile(rb"(?i)(\xef\xbb\xbf)?\s*(<[!?][^<>]*>\s*)*<html")
# RTF stores each displayed number as a label. Without these control words it is text, and is not counted again.
RTF_LIST_WORD = re.compile(rb"(?<!\\)\\(listtext|ls\d+)\b ?")
# LibreOffice draws these shapes in front of the text, so their fill is removed, unless it is black (group 1).
RTF_BACKGROUND_SHAPE = re.compile(rb"(?s)(fillColor\W+sv 0\}(?:(?!\\shpinst).)*+)|fBehindDocument\W+sv 1")
# LibreOffice would export these to .docx as ordinary text.
HIDDEN_OPEN_DOCUMENT_ELEMENTS = etree.XPath(
    "//text:section[@text:display = 'none' or @text:is-hidden = 'true']"
    " | //text:hidden-text[not(@text:is-hidden = 'false')]"
    " | //text:hidden-paragraph[not(@text:is-hidden = 'false')]/ancestor::*[self::text:p or self::text:h][1]",
    namespaces={"text": "urn:oasis:names:tc:opendocument:xmlns:text:1.0"},
)


def extract_office_text(content: bytes, path: Path | None = None) -> Extraction:
    """Returns the visible body, followed by its notes. The format is that of `content`, as it is for Word."""
    hidden_count = 0
    if content.startswith(b"PK"):
        package = Package(content)
        if (root := package.parse_part("content.xml")) is None:
            return WordReader(package).extract_text()
        for element in HIDDEN_OPEN_DOCUMENT_ELEMENTS(root):
            hidden_count += sum(map(len, element.itertext()))
            element.tag = "hidden"
        etree.strip_elements(root, "hidden", with_tail=False)
        content = package.replace_parts({"content.xml": etree.tostring(root)})
    elif HTML_SIGNATURE.match(content):  # Many web applications export HTML with the suffix .doc.
        return extract_html_text(decode_text(content), path)
    elif not LEGACY_SIGNATURE.match(content):
        raise ValueError("it is damaged, or is not a Word, OpenDocument, RTF or WordPerfect file")
    elif content.startswith(b"{") and rb"\listtext" in content:
        content = RTF_LIST_WORD.sub(b"{}", content)
    if content.startswith(b"{"):  # LibreOffice keeps an unknown field, but turns each kind of AUTONUM into SEQ AutoNr.
        content = re.sub(rb"AUTONUM(?=LGL|OUT)", b"_AUTONUM", content)
        content = RTF_BACKGROUND_SHAPE.sub(lambda match: match[1] or match[0] + rb"}}{\sp{\sn fFilled}{\sv 0", content)
    return WordReader(Package(convert_with_libreoffice(content, "docx", "read it")), hidden_count).extract_text(content)
