"""Finds terms in a text by their letters and digits alone, so that spelling variants need no rules of their own."""

import dataclasses
import functools
import unicodedata
from collections.abc import Iterable

import numpy
import regex
from ahocorasick_rs import AhoCorasick

# Shorter terms would match ordinary words: "Tobe" is "to be", and "Wa" with an s is "was".
MINIMUM_SPLIT_LENGTH, MINIMUM_SUFFIXED_LENGTH = 6, 4
# A search needs 55 bytes per character. No match is expected to be longer than the overlap.
CHUNK_LENGTH, CHUNK_OVERLAP_LENGTH = 1 << 20, 1 << 16
IGNORED_CHARACTER = regex.compile(r"[\p{Default_Ignorable_Code_Point}\P{ccc=0}]")
KEY_CHARACTER = regex.compile(r"[\p{L}\p{N}\p{M}--\N{MODIFIER LETTER APOSTROPHE}]", regex.VERSION1)
# In these scripts a word can end at any character.
UNSPACED_CHARACTER = regex.compile(r"[&\p{Han}\p{Hiragana}\p{Katakana}\p{Hangul}\p{Line_Break=Complex_Context}]")
WORD_SEPARATOR = regex.compile(r"(?<![-\N{HYPHEN}\N{SOFT HYPHEN}\s])\s")
LEGAL_FORMS = r"inc|incorporated|corp|corporation|company|co|ltd|limited|l\.?l\.?[cp]|l\.?p|plc|gmbh|ag|s\.?a|[bn]\.?v"
MODIFIED_LETTER_NAME = regex.compile(r"LATIN SMALL LETTER ([A-Z]) (?:WITH|BAR)")
LATIN_TRANSLITERATIONS = {"æ": "ae", "œ": "oe", "ð": "d", "þ": "th", "ŋ": "n", "ə": "a"}
# A text may have a space between these parts of a term, as in "J.Crew", "JCrew" and "3M".
TERM_PART = regex.compile(r"\p{N}+|\p{Lu}?[\p{Ll}\p{M}]+|(?:\p{Lu}\p{M}*)+(?!\p{Ll})|\p{L}+")
# It has a final s at any length, as in "IBMs".
ACRONYM_PLURAL = regex.compile(r"(?:[\p{Lu}\p{N}]\W*){2,}s\W*")
# The character classes. A word ends where the class changes, except from UPPERCASE to LOWERCASE.
IGNORED, SEPARATOR, UNSPACED, DIGIT, UPPERCASE, LOWERCASE = range(6)


@dataclasses.dataclass(frozen=True, order=True)
class Span:
    """The characters of a text from `start` up to `end`."""

    start: int
    end: int


@functools.cache
def _fold_character(character: str) -> str:
    if character == "&":
        return "and"
    if not KEY_CHARACTER.match(character):
        return ""
    folded = unicodedata.normalize("NFKD", unicodedata.normalize("NFKD", character).upper().casefold())
    return "".join(map(_remove_stroke, KEY_CHARACTER.findall(IGNORED_CHARACTER.sub("", folded))))


def _remove_stroke(letter: str) -> str:
    """Unicode decomposes no letter with a stroke, hook or bar, but its name has the base letter."""
    match = MODIFIED_LETTER_NAME.match(unicodedata.name(letter, ""))
    return match[1].lower() if match else LATIN_TRANSLITERATIONS.get(letter, letter)


@functools.cache
def _classify_character(character: str) -> int:
    if not _fold_character(character):
        return IGNORED if IGNORED_CHARACTER.match(character) else SEPARATOR
    if UNSPACED_CHARACTER.match(character):
        return UNSPACED
    return DIGIT if character.isdecimal() or character.isdigit() else UPPERCASE if character.isupper() else LOWERCASE


def compute_key(text: str) -> str:
    """Returns the letters and digits of `text`, without case, accents or compatibility forms."""
    return "".join(map(_fold_character, text))


class TermMatcher:
    """Finds each of `terms` that begins and ends at a word boundary. Its time hardly depends on their number."""

    def __init__(self, terms: Iterable[str]) -> None:
        word_counts: dict[str, int] = {}
        for term in terms:
            if key := compute_key(term):
                word_count = (
                    max(len(term.split()), len(TERM_PART.findall(term))) if len(key) <= MINIMUM_SPLIT_LENGTH else 0
                )
                has_stem = key[-1] == "s" and (len(key) > MINIMUM_SUFFIXED_LENGTH or ACRONYM_PLURAL.fullmatch(term))
                for form in [key, key[:-1]] if has_stem else [key]:
                    word_counts[form] = max(word_counts.get(form, 0), word_count)
        self.keys = sorted(word_counts)
        self.word_counts = [word_counts[key] for key in self.keys]
        self._automaton = AhoCorasick(self.keys, store_patterns=False)

    def find_spans(self, text: str) -> list[Span]:
        """Returns every match, in any order. They may overlap."""
        spans = []
        for offset in range(0, len(text), CHUNK_LENGTH):
            start = max(0, offset - CHUNK_OVERLAP_LENGTH)
            for span in self._search_chunk(text[start : offset + CHUNK_LENGTH + CHUNK_OVERLAP_LENGTH]):
                if offset <= start + span.start < offset + CHUNK_LENGTH:
                    spans.append(Span(start + span.start, start + span.end))
        return spans

    def _search_chunk(self, text: str) -> list[Span]:
        code_points = numpy.frombuffer(text.encode("utf-32-le", "surrogatepass"), numpy.uint32)
        distinct_points = numpy.flatnonzero(numpy.bincount(code_points)).tolist()
        folded = {point: _fold_character(chr(point)) for point in distinct_points}
        key = text.translate(folded)
        if not (matches := self._automaton.find_matches_as_indexes(key, overlapping=True)):
            return []
        properties = numpy.zeros((2, distinct_points[-1] + 1), numpy.int8)
        properties[:, distinct_points] = [
            [len(folded[point]) for point in distinct_points],
            [_classify_character(chr(point)) for point in distinct_points],
        ]
        sources = numpy.flatnonzero(properties[1, code_points] != IGNORED)
        lengths, classes = properties[:, code_points[sources]]
        previous, current = classes[:-1], classes[1:]
        is_boundary = (previous != current) & ~((previous == UPPERCASE) & (current == LOWERCASE))
        is_boundary = numpy.concatenate([[True], is_boundary | (current == UNSPACED)])
        # For each offset in `key` at a word boundary, the offset in `text` at which a match starts or ends there.
        offsets, is_key = numpy.cumsum(lengths, dtype=numpy.int64), lengths > 0
        starts, ends = numpy.full((2, len(key) + 2), -1)
        starts[(offsets - lengths)[is_boundary & is_key]] = sources[is_boundary & is_key]
        is_last = numpy.append(is_boundary[1:], True) & is_key
        ends[offsets[is_last]] = numpy.append(sources[1:], len(text))[is_last]

        candidates, spans = numpy.array(matches), []
        for index, key_start, key_end in candidates[starts[candidates[:, 1]] >= 0].tolist():
            length, start, end = key_end - key_start, int(starts[key_start]), int(ends[key_end])
            if end < 0 and key[key_end : key_end + 1] == "s" and (end := int(ends[key_end + 1])) >= 0:
                end = end if length >= MINIMUM_SUFFIXED_LENGTH or ACRONYM_PLURAL.fullmatch(text[start:end]) else -1
            if end >= 0 and (length >= MINIMUM_SPLIT_LENGTH or self._has_own_spacing(index, text[start:end])):
                spans.append(Span(start, end))
        return spans

    def _has_own_spacing(self, index: int, match: str) -> bool:
        """Reports whether `match` has no more words than its term, or is letter-spaced. Hyphenation splits no word."""
        words = WORD_SEPARATOR.split(match)
        is_spelled = len(words) > 2 and all(len(compute_key(word)) <= 1 for word in words)
        is_spelled |= match.isupper() and all(word.endswith(".") for word in words[:-1])  # As in "E. ON".
        return len(words) <= self.word_counts[index] or is_spelled or bool(UNSPACED_CHARACTER.search(match))
