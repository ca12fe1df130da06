"""Applies the PDF visibility check of a rendered document to the text that was read from its markup."""

import re
import unicodedata

import numpy
from numpy.lib.stride_tricks import sliding_window_view

from sparsemerge.documents.pdf import iterate_page_characters

# Each character of Thai, Chinese and Japanese is a word, because a line can end after any of them.
UNSPACED_SCRIPTS = "\u0e00-\u0eff\u2e80-\ud7ff"
WORD = re.compile(rf"\d+|[{UNSPACED_SCRIPTS}]|[^\W\d_{UNSPACED_SCRIPTS}]+")
CONTEXT_WORD_COUNT = 16


def remove_hidden_words(text: str, pdf: bytes) -> tuple[str, int]:
    """Returns `text` without the words that its rendering `pdf` hides, and the number of removed characters.

    The PDF adds headers and orders text boxes and notes differently. The counterpart of a word is therefore the
    occurrence in the PDF with the most similar context.
    """
    rendered_words, flags = [], []
    for characters, hidden_indices in iterate_page_characters(pdf):
        for match in WORD.finditer(characters):
            rendered_words.append(match[0])
            flags.append(not hidden_indices.isdisjoint(range(*match.span())))
    if not any(flags):
        return text, 0
    rendered_contexts, is_hidden = _list_contexts(rendered_words), numpy.array(flags)
    rendered_hashes = rendered_contexts[:, CONTEXT_WORD_COUNT]
    hidden_hashes, contexts = set(rendered_hashes[is_hidden]), iter(_list_contexts(WORD.findall(text)))

    def filter_word(match: re.Match[str]) -> str:
        context = next(contexts)
        if context[CONTEXT_WORD_COUNT] not in hidden_hashes:
            return match[0]
        (indices,) = (rendered_hashes == context[CONTEXT_WORD_COUNT]).nonzero()
        similarities = (rendered_contexts[indices] == context).sum(axis=1)
        return "" if is_hidden[indices[similarities == similarities.max()]].any() else match[0]

    visible_text = WORD.sub(filter_word, text)
    return visible_text, len(text) - len(visible_text)


def _list_contexts(words: list[str]) -> numpy.ndarray:
    """Returns one row of hashes for each word, with CONTEXT_WORD_COUNT neighbors on each side."""
    hashes = numpy.array([hash(unicodedata.normalize("NFKC", word).casefold()) for word in words], numpy.int64)
    return sliding_window_view(numpy.pad(hashes, CONTEXT_WORD_COUNT + 1), 2 * CONTEXT_WORD_COUNT + 1)[1:-1]
