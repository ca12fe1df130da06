"""Reads word-processor files. LibreOffice converts every other format to .docx, so that there is one reader."""

import dataclasses
import re
from pathlib import Path

from lxml import etree

from sparsemerge.documents.binary_word import erase_deleted_text
from sparsemerge.documents.extraction import Doubt, Extraction
from sparsemerge.documents.html import extract_html_file
from sparsemerge.documents.open_document import remove_undisplayed_content
from sparsemerge.documents.package import WORD_NAMESPACE, Package, W, compile_xpath, remove_elements
from sparsemerge.documents.renderers import convert_with_libreoffice
from sparsemerge.documents.rtf import DELETION_WORD, LABEL_START, prepare_rtf
from sparsemerge.documents.word import WordReader
from sparsemerge.documents.word_properties import Properties, Styles, is_marked_hidden, is_tiny, lacks_contrast

# Word 6 to 2003, Word 2, WordPerfect, RTF and Word 2003 XML. LibreOffice would import other bytes as plain text.
LEGACY_SIGNATURE = re.compile(rb"(?s)\xd0\xcf\x11\xe0|\xdb\xa5|\xffWPC|.{0,8}(\{\\rt|<\?xml.{0,200}Word\.Document)")
HTML_SIGNATURE = re.compile(rb"(?i)(\xef\xbb\xbf)?\s*(<[!?][^<>]*>\s*)*<html")
RTF_SIGNATURE = re.compile(rb"(?s).{0,8}?(?=\{\\rt)")
WORD_2003_NAMESPACE = b"http://schemas.microsoft.com/office/word/2003/wordml"
WORD_2003_DELETIONS = compile_xpath("//*[@w:type = 'Word.Deletion'][.//w:r]")


def extract_office_text(content: bytes, path: Path | None = None) -> Extraction:
    """Returns the visible body, followed by its notes. The format is that of `content`, as it is for Word."""
    hidden_count, has_labels, has_remnants = 0, False, False
    if content.startswith(b"PK"):
        if (package := Package(content)).parse_part("content.xml") is None:
            return WordReader(package).extract_text()
        content, hidden_count = remove_undisplayed_content(content)
    elif HTML_SIGNATURE.match(content):  # Many web applications export HTML with the suffix .doc.
        return extract_html_file(content, path)
    elif not LEGACY_SIGNATURE.match(content):
        raise ValueError("it is damaged, or is not a Word, OpenDocument, RTF or WordPerfect file")
    elif match := RTF_SIGNATURE.match(content):
        # The stored number of a deleted or hidden paragraph cannot be told from typed text after the conversion.
        has_labels = bool(LABEL_START.search(content))
        has_remnants = has_labels and bool(DELETION_WORD.search(content))
        content = prepare_rtf(content[match.end() :])
    elif b"<?xml" in content[:16]:
        content, hidden_count = _prepare_word_2003_xml(content)
    else:  # Only LibreOffice's own format keeps all the deletions that it imports.
        content, has_remnants = erase_deleted_text(content) if content.startswith(b"\xd0") else (content, False)
        content, hidden_count = remove_undisplayed_content(convert_with_libreoffice(content, "odt", "read it"), content)
    package = Package(convert_with_libreoffice(content, "docx", "read it"))
    extraction = WordReader(package, hidden_count).extract_text(content)
    has_remnants |= has_labels and "partly hidden" in extraction.omissions
    return dataclasses.replace(extraction, doubts=extraction.doubts + (Doubt("deleted"),) * has_remnants)


def _prepare_word_2003_xml(content: bytes) -> tuple[bytes, int]:
    """Returns the file without deleted and hidden runs, whose formatting LibreOffice can lose, and their length."""
    if WORD_2003_NAMESPACE not in content:
        return content, 0
    markup = content[content.index(b"<") :].replace(WORD_2003_NAMESPACE, WORD_NAMESPACE.encode())
    root = etree.fromstring(markup, etree.XMLParser(resolve_entities=False, remove_comments=True, huge_tree=True))
    remove_elements(root, WORD_2003_DELETIONS(root))
    styles, hidden_runs = Styles(root), []
    for run in root.iter(f"{W}r"):
        properties: Properties = {}
        for element in [*reversed(list(run.iterancestors(f"{W}tbl", f"{W}tc", f"{W}p"))), run]:
            properties = styles.resolve_properties(element, properties)
        if is_marked_hidden(properties) or is_tiny(properties) or lacks_contrast(properties):
            hidden_runs.append(run)
    hidden_count = sum(len(text) for run in hidden_runs for text in run.itertext(f"{W}t"))
    remove_elements(root, hidden_runs)
    markup = etree.tostring(root.getroottree(), encoding="UTF-8", xml_declaration=True, standalone=True)
    return markup.replace(WORD_NAMESPACE.encode(), WORD_2003_NAMESPACE), hidden_count
