"""Renders a document, and removes what the rendering does not display from the text that was read from its markup."""

import bisect
import copy
import re
import unicodedata

import numpy
from lxml import etree
from numpy.lib.stride_tricks import sliding_window_view

from sparsemerge.documents.package import WORD_NAMESPACE, Package, compile_xpath
from sparsemerge.documents.pdf import iterate_words
from sparsemerge.documents.renderers import convert_with_libreoffice

# The PDF omits the lines that overflow a text box or a row of fixed height, and a text box outside the page.
CONTAINERS = compile_xpath("(//w:txbxContent | //w:tr[w:trPr/w:trHeight/@w:hRule = 'exact']//w:tc)[.//w:p//w:t]")
LAST_PARAGRAPH = compile_xpath("(.//w:p[.//w:t[normalize-space()]])[last()]")
# A tiny marker ends each container. It proves that all text fits, also in a script whose glyphs PDFium cannot decode.
MARKER_RUN = '<r xmlns="{0}" xmlns:w="{0}"><rPr><sz w:val="2"/></rPr><t xml:space="preserve"> .Q{1}Q</t></r>'
# Each character of Thai, Chinese and Japanese is a word, because a line can end after any of them.
UNSPACED_SCRIPTS = "\u0e00-\u0eff\u2e80-\ud7ff"
WORD = re.compile(rf"\d+|[{UNSPACED_SCRIPTS}]|[^\W\d_{UNSPACED_SCRIPTS}]+")
CONTEXT_WORD_COUNT = 16


class Layout:
    """LibreOffice's rendering of `original`, or else of `package`, whose main part `part_name` has `root`."""

    def __init__(self, package: Package, part_name: str, root: etree._Element, original: bytes | None) -> None:
        for index, container in enumerate(CONTAINERS(root := copy.deepcopy(root))):
            for paragraph in LAST_PARAGRAPH(container):
                paragraph.append(etree.XML(MARKER_RUN.format(WORD_NAMESPACE, index)))
        content = original or package.replace_parts({part_name: etree.tostring(root)})
        words = list(iterate_words(convert_with_libreoffice(content, "pdf", "lay it out"), rf"Q\d+Q|{WORD.pattern}"))
        self._markers = {word for word, _ in words if not WORD.fullmatch(word)}
        self._words = [word for word, _ in words if word not in self._markers]
        self._is_hidden = numpy.array([is_hidden for word, is_hidden in words if word not in self._markers], bool)
        self._text = _normalize_text("".join(self._words))

    def remove_overflow(self, text: str, container_index: int) -> str:
        """Returns the longest prefix of a container's `text` that is rendered."""
        if f"Q{container_index}Q" in self._markers:
            return text
        words = list(WORD.finditer(text))
        index = bisect.bisect(words, False, key=lambda word: _normalize_text(text[: word.end()]) not in self._text)
        return text if index == len(words) else f"{text[: words[index].start()]}\n"

    def remove_hidden_words(self, text: str) -> str:
        """Returns `text` without the words that fail the PDF visibility check.

        The PDF adds headers and orders text boxes and notes differently. The counterpart of a word is therefore the
        occurrence in the PDF with the most similar context.
        """
        rendered_contexts, contexts = _list_contexts(self._words), iter(_list_contexts(WORD.findall(text)))
        rendered_hashes = rendered_contexts[:, CONTEXT_WORD_COUNT]
        hidden_hashes = set(rendered_hashes[self._is_hidden])

        def filter_word(match: re.Match[str]) -> str:
            context = next(contexts)
            if context[CONTEXT_WORD_COUNT] not in hidden_hashes:
                return match[0]
            (indices,) = (rendered_hashes == context[CONTEXT_WORD_COUNT]).nonzero()
            similarities = (rendered_contexts[indices] == context).sum(axis=1)
            return "" if self._is_hidden[indices[similarities == similarities.max()]].any() else match[0]

        return WORD.sub(filter_word, text)


def _normalize_text(text: str) -> str:
    return unicodedata.normalize("NFKC", "".join(WORD.findall(text))).casefold()


def _list_contexts(words: list[str]) -> numpy.ndarray:
    """Returns one row of hashes for each word, with CONTEXT_WORD_COUNT neighbors on each side."""
    hashes = numpy.array([hash(_normalize_text(word)) for word in words], numpy.int64)
    return sliding_window_view(numpy.pad(hashes, CONTEXT_WORD_COUNT + 1), 2 * CONTEXT_WORD_COUNT + 1)[1:-1]
