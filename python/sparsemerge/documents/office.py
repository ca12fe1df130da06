"""Reads word-processor files. LibreOffice converts every other format to .docx, so that there is one reader."""

import dataclasses
import re
from pathlib import Path

from sparsemerge.documents.binary_word import has_tracked_deletions
from sparsemerge.documents.extraction import Doubt, Extraction
from sparsemerge.documents.html import extract_html_file
from sparsemerge.documents.open_document import remove_undisplayed_content
from sparsemerge.documents.package import Package
from sparsemerge.documents.renderers import convert_with_libreoffice
from sparsemerge.documents.rtf import DOUBTFUL_WORD, prepare_rtf
from sparsemerge.documents.word import WordReader

# Word 6 to 2003, Word 2, WordPerfect, RTF and Word 2003 XML. LibreOffice would import other bytes as plain text.
LEGACY_SIGNATURE = re.compile(rb"(?s)\xd0\xcf\x11\xe0|\xdb\xa5|\xffWPC|.{0,8}(\{\\rt|<\?xml.{0,200}Word\.Document)")
HTML_SIGNATURE = re.compile(rb"(?i)(\xef\xbb\xbf)?\s*(<[!?][^<>]*>\s*)*<html")
RTF_SIGNATURE = re.compile(rb"(?s).{0,8}?(?=\{\\rt)")
# LibreOffice can lose this formatting in Word 2003 XML.
WORD_2003_MARKUP = re.compile(rb"Word\.Deletion|<\w+:(vanish|d?strike|highlight|shd|color|w)\b|:sz \w+:val=.[0-4]\b")


def extract_office_text(content: bytes, path: Path | None = None) -> Extraction:
    """Returns the visible body, followed by its notes. The format is that of `content`, as it is for Word."""
    hidden_count, has_labels, is_doubtful = 0, False, False
    if content.startswith(b"PK"):
        if (package := Package(content)).parse_part("content.xml") is None:
            return WordReader(package).extract_text()
        content, hidden_count, is_doubtful = remove_undisplayed_content(content)
    elif HTML_SIGNATURE.match(content):  # Many web applications export HTML with the suffix .doc.
        return extract_html_file(content, path)
    elif not LEGACY_SIGNATURE.match(content):
        raise ValueError("it is damaged, or is not a Word, OpenDocument, RTF or WordPerfect file")
    elif match := RTF_SIGNATURE.match(content):
        # The stored number of a hidden paragraph cannot be told from typed text after the conversion.
        has_labels, is_doubtful = rb"\listtext" in content, bool(DOUBTFUL_WORD.search(content))
        content = prepare_rtf(content[match.end() :])
    elif b"<?xml" in content[:16]:
        is_doubtful = b"/word/2003/wordml" in content and bool(WORD_2003_MARKUP.search(content))
    else:  # Only LibreOffice's own format keeps all the hidden elements that it imports.
        has_deletions, converted = has_tracked_deletions(content), convert_with_libreoffice(content, "odt", "read it")
        content, hidden_count, is_doubtful = remove_undisplayed_content(converted, content)
        is_doubtful |= has_deletions
    package = Package(convert_with_libreoffice(content, "docx", "read it"))
    extraction = WordReader(package, hidden_count).extract_text(content)
    is_doubtful |= has_labels and "partly hidden" in extraction.omissions
    return dataclasses.replace(extraction, doubts=extraction.doubts + (Doubt("markup"),) * is_doubtful)
