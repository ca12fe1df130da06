"""Renders a document, and removes what the rendering does not display from the text that was read from its markup."""

import bisect
import collections
import copy
import functools
import itertools
import re
import unicodedata
from collections.abc import Iterator

import numpy
from lxml import etree
from numpy.lib.stride_tricks import sliding_window_view

from sparsemerge.documents.package import WORD_NAMESPACE, Package, W, compile_xpath, remove_elements
from sparsemerge.documents.pdf import read_characters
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
MARKER = re.compile(r"Q\d+Q")
# Each character of Thai, Chinese and Japanese is a word, because a line can end after any of them.
UNSPACED_SCRIPTS = "\u0e00-\u0eff\u2e80-\ud7ff"
WORD = re.compile(rf"\d+|[{UNSPACED_SCRIPTS}]|[^\W\d_{UNSPACED_SCRIPTS}]+")
CONTEXT_WORD_COUNT, CONTEXT_CHARACTER_COUNT = 16, 16
# It replaces each sequence of words that only the markup or only the PDF has. Two of these can be the same text if
# MINIMUM_GAP_SIMILARITY words of their contexts agree.
GAP_HASH, MINIMUM_GAP_SIMILARITY = 1, 6

# The text of each run that LibreOffice draws without a strike, and whether the markup shows that it is illegible.
DrawnParagraph = list[tuple[str, bool]]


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
        self._characters, self._hidden_indices, self._struck_indices = read_characters(rendering)
        self._markers = set(MARKER.findall(self._characters))
        self._characters = MARKER.sub(lambda marker: " " * len(marker[0]), self._characters)
        characters = (item for index, item in enumerate(self._characters) if index not in self._struck_indices)
        self._text = _normalize_text("".join(characters))

    def remove_overflow(self, text: str, container_index: int) -> str:
        """Returns the longest prefix of a container's `text` that is rendered."""
        if f"Q{container_index}Q" in self._markers:
            return text
        words = list(WORD.finditer(text))
        index = bisect.bisect(words, False, key=lambda word: _normalize_text(text[: word.end()]) not in self._text)
        return text if index == len(words) else f"{text[: words[index].start()]}\n"

    def remove_hidden_words(self, text: str, omitted_text: str, paragraphs: list[DrawnParagraph]) -> str:
        """Returns `text` without the words that fail the PDF visibility check. `text` already lacks `omitted_text`.

        The PDF adds headers and orders text boxes and notes differently. The counterpart of a word is therefore the
        occurrence in the PDF with the most similar context. A word that the PDF spells differently, because it wraps
        or because its script has ligatures, is found by its context alone.
        """
        text = text.replace("\N{SOFT HYPHEN}", "")
        selection = self._select_characters(_normalize_text(text), _normalize_text(omitted_text))
        illegible_indices = set(self._find_illegible_characters(paragraphs))
        rendered_words, is_word_hidden = self._list_words([item for item in selection if item not in illegible_indices])
        hashes, rendered_hashes = _compute_hashes(WORD.findall(text)), _compute_hashes(rendered_words)
        contexts, positions = _list_contexts(hashes, rendered_hashes)
        rendered_contexts, rendered_positions = _list_contexts(rendered_hashes, hashes)
        is_rendered_hidden = numpy.zeros(len(rendered_contexts), bool)
        is_rendered_hidden[rendered_positions[is_word_hidden]] = True
        rendered_hashes, is_hidden = rendered_contexts[:, CONTEXT_WORD_COUNT], numpy.zeros(len(contexts), bool)
        for position in numpy.isin(contexts[:, CONTEXT_WORD_COUNT], rendered_hashes[is_rendered_hidden]).nonzero()[0]:
            word_hash = contexts[position, CONTEXT_WORD_COUNT]
            (indices,) = (rendered_hashes == word_hash).nonzero()
            similarities = (rendered_contexts[indices] == contexts[position]).sum(axis=1)
            if word_hash != GAP_HASH or similarities.max() >= MINIMUM_GAP_SIMILARITY:
                is_hidden[position] = is_rendered_hidden[indices[similarities == similarities.max()]].any()
        decisions = iter(is_hidden[positions])

        def filter_word(match: re.Match[str]) -> str:
            """Also removes the combining marks among the characters that follow the word."""
            is_removed = next(decisions)
            return (
                "".join(item for item in match[1] if unicodedata.category(item)[0] != "M") if is_removed else match[0]
            )

        return re.sub(rf"(?:{WORD.pattern})([^\w\s]*)", filter_word, text)

    def _select_characters(self, text: str, omitted_text: str) -> Iterator[int]:
        """Yields the indices of the rendered characters, except for the struck runs that the markup's `text` lacks.

        Those would become the counterparts of visible words. A run counts as one of them if it is in `omitted_text`,
        unless its number of occurrences and its context both show that `text` includes it.
        """
        struck_text = _normalize_text("".join(self._characters[index] for index in sorted(self._struck_indices)))

        @functools.cache
        def has_excess_occurrences(run_text: str) -> bool:
            is_struck_more_often = struck_text.count(run_text) > omitted_text.count(run_text)
            return is_struck_more_often and text.count(run_text) > self._text.count(run_text)

        # The padding is the context of a run at either end.
        padded_text, padded_rendering, position = f" {text} ", f" {self._text} ", 1
        for is_struck, group in itertools.groupby(range(len(self._characters)), self._struck_indices.__contains__):
            run = list(group)
            run_text = _normalize_text(self._characters[run[0] : run[-1] + 1])
            if not is_struck:
                position += len(run_text)
            elif run_text in omitted_text:
                start, end = max(0, position - CONTEXT_CHARACTER_COUNT), position + CONTEXT_CHARACTER_COUNT
                if not has_excess_occurrences(run_text) or padded_rendering[start:end] in padded_text:
                    continue
            yield from run

    def _find_illegible_characters(self, paragraphs: list[DrawnParagraph]) -> Iterator[int]:
        """Yields the indices of the rendered characters of the illegible runs, which the markup's text lacks.

        They look like covered text. A run is therefore found by its text and context, and only if neither the markup
        nor the rendering has those anywhere else than at illegible runs.
        """
        if not (runs := collections.Counter(run for item in paragraphs for run in _list_illegible_runs(item))):
            return
        drawn_text = "".join(_normalize_characters(text) for item in paragraphs for text, _ in item)
        parts = {
            index: _normalize_character(character)
            for index, character in enumerate(self._characters)
            if index not in self._struck_indices
        }
        rendered_text, indices = "".join(parts.values()), [index for index, part in parts.items() for _ in part]
        for (prefix, run_text, suffix), run_count in runs.items():
            positions = list(_find_occurrences(rendered_text, passage := prefix + run_text + suffix))
            if len(positions) <= run_count == len(list(_find_occurrences(drawn_text, passage))):
                for position in positions:
                    yield from indices[position + len(prefix) : position + len(prefix + run_text)]

    def _list_words(self, indices: list[int]) -> tuple[list[str], numpy.ndarray]:
        """Returns the words of the rendered characters at `indices`, and which of them are hidden."""
        words = list(WORD.finditer("".join(self._characters[index] for index in indices)))
        is_hidden = [not self._hidden_indices.isdisjoint(indices[word.start() : word.end()]) for word in words]
        return [word[0] for word in words], numpy.array(is_hidden, bool)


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


_normalize_character = functools.cache(_normalize_text)


def _normalize_characters(text: str) -> str:
    return "".join(map(_normalize_character, text))


def _list_illegible_runs(paragraph: DrawnParagraph) -> Iterator[tuple[str, str, str]]:
    """Yields the normalized text of each sequence of illegible runs between its contexts in `paragraph`."""
    text, ranges = "", []
    for is_illegible, runs in itertools.groupby(paragraph, lambda run: run[1]):
        start, text = len(text), text + "".join(_normalize_characters(run[0]) for run in runs)
        if is_illegible and len(text) > start:
            ranges.append((start, len(text)))
    for start, end in ranges:
        prefix = text[max(0, start - CONTEXT_CHARACTER_COUNT) : start]
        yield prefix, text[start:end], text[end : end + CONTEXT_CHARACTER_COUNT]


def _find_occurrences(text: str, substring: str) -> Iterator[int]:
    """Yields the start of each occurrence, including overlapping ones."""
    position = -1
    while (position := text.find(substring, position + 1)) >= 0:
        yield position


def _compute_hashes(words: list[str]) -> numpy.ndarray:
    return numpy.array([hash(_normalize_text(word)) for word in words], numpy.int64)


def _list_contexts(hashes: numpy.ndarray, other_hashes: numpy.ndarray) -> tuple[numpy.ndarray, numpy.ndarray]:
    """Returns rows with a word or gap between CONTEXT_WORD_COUNT neighbors on each side, and each word's row."""
    is_shared = numpy.isin(hashes, other_hashes)
    is_start = is_shared | numpy.append(True, is_shared)[:-1]
    padded_hashes = numpy.pad(numpy.where(is_shared, hashes, GAP_HASH)[is_start], CONTEXT_WORD_COUNT + 1)
    return sliding_window_view(padded_hashes, 2 * CONTEXT_WORD_COUNT + 1)[1:-1], is_start.cumsum() - 1
