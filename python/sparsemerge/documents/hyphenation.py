"""Tells a typesetter's hyphen at the end of a line (termi-nation) from a word's own (non-disclosure)."""

import functools
import re

from spellchecker import SpellChecker

LINE_END_HYPHEN = re.compile(r"-\n(?<=\w-\n)(?=\w)(?!(?:and|or)\b)")
WORD = re.compile(r"\w+")
MAXIMUM_WORD_LENGTH = 64

_load_dictionary = functools.cache(lambda: SpellChecker("en"))


def join_hyphenated_words(text: str) -> str:
    """Removes the line break after each hyphen, and the hyphen too if the document or English spells the word so."""
    pieces = LINE_END_HYPHEN.split(text.replace("\N{SOFT HYPHEN}\n", "").replace("\N{HYPHEN}", "-"))
    lowercase = text.lower()
    heads = [WORD.findall(piece[-MAXIMUM_WORD_LENGTH:])[-1].lower() for piece in pieces[:-1]]
    tails = [WORD.findall(piece[:MAXIMUM_WORD_LENGTH])[0].lower() for piece in pieces[1:]]
    decisions = [_is_one_word(head, tail, lowercase) for head, tail in zip(heads, tails, strict=True)]
    is_typeset = decisions.count(True) > decisions.count(False)
    output = pieces[:1]
    for head, tail, is_one_word, piece in zip(heads, tails, decisions, pieces[1:], strict=True):
        if is_one_word is None and is_typeset:
            dictionary = _load_dictionary()
            is_one_word = head + tail in dictionary or bool(dictionary.unknown([head, tail]))
        output.append(piece if is_one_word else f"-{piece}")
    return "".join(output)


def _is_one_word(head: str, tail: str, text: str) -> bool | None:
    """Returns None if that depends on whether the document was hyphenated automatically."""
    if not (head + tail).isalpha() or f"{head}-{tail}" in text:
        return False
    if head + tail in text and re.search(rf"\b{head}{tail}", text):
        return True
    if head in ("non", "self"):
        return False
    dictionary = _load_dictionary()
    return True if head + tail in dictionary and dictionary.unknown([head, tail]) else None
