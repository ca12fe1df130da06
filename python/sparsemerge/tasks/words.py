"""Splits answers into the words that word F1 and ROUGE-L count. A number is one word, with its sign and separators."""

import unicodedata
from typing import NamedTuple

import regex

# In these scripts, which have no spaces, a character counts as a word.
UNSPACED_CHARACTER = r"[\p{Han}\p{Hiragana}\p{Katakana}\p{Thai}\p{Lao}\p{Khmer}\p{Myanmar}]"
WORD_CHARACTER = rf"[\d[\w--_--{UNSPACED_CHARACTER}]]"
WORD_TAIL = rf"{WORD_CHARACTER}*(?:(?<=\d)[.,:/'\-\u066b\u066c]\d{WORD_CHARACTER}*)*"
SPACE_GROUPED_DIGITS = r"[1-9]\d{0,2}(?: \d{3})+(?!\d)"
WORD = regex.compile(
    # A hyphen or a period that follows a word is punctuation.
    rf"(?V1)(?P<sign>(?<![{WORD_CHARACTER}%)\-\p{{Sc}}])-)?(?:(?P<unit>\p{{Sc}}) ?(?P<sign>-)?)?"
    rf"(?P<number>(?:{SPACE_GROUPED_DIGITS}|(?<![\w.)])\.\d|\d){WORD_TAIL})"
    r"(?: ?(?P<unit>[%‰年月日]|\p{Sc}(?!\d)))?"
    r"|[<>≤≥](?= ?\p{Sc}?\d)|[〇零一二两三四五六七八九十百千万萬亿億壹贰叁肆伍陆柒捌玖拾佰仟]+"
    rf"|{UNSPACED_CHARACTER}|{WORD_CHARACTER}{WORD_TAIL}"
)
# India groups by two digits, except for the last three.
GROUPED_INTEGER = regex.compile(r"^[1-9]\d{0,2}(?:([,' ])\d{2,3})*?([,' ])\d{3}(?=(?:\.\d+)?$|(?<= \d{3}),\d+$)")
# Three decimals can be a group of thousands.
SHORT_DECIMAL = regex.compile(r"-?\d+\.\d\d?")
SEPARATOR_SPELLINGS = str.maketrans("\u2010\u2012\u2013\u2212\u2044\u2019", "----/'")
# A range, a list or a date.
NUMBER_SEQUENCE = regex.compile(r"(?<![\w.])\p{Sc}?\d[\d.]*%?(?: ?[-,] ?\p{Sc}?\d+(?:\.\d+)*%?)+")
REPEATED_UNIT = regex.compile(r"^(?:(?P<start>[\d.,]+)%(?=-[\d.,]+%$)|(?P<start>(?P<unit>\p{Sc})[\d.,]+-)(?P=unit))")
# NFKC would join these characters to a preceding digit, and turn 1½ into 11/2.
DIGIT_SUFFIX = regex.compile(r"(?<=\d)(?=\p{No})")


class Word(NamedTuple):
    """`unit` has the symbols around a number, such as $ or %."""

    text: str
    unit: str = ""


def split_word_pair(actual: str, expected: str) -> tuple[list[str], list[str]]:
    """Returns the words of both texts. A number's units are compared if both texts have that number with one."""
    actual_text, expected_text = _normalize_text(actual), _normalize_text(expected)
    spellings = {_compute_sequence_key(text): text for text in NUMBER_SEQUENCE.findall(expected_text)}
    actual_words, expected_words = (
        _split_words(NUMBER_SEQUENCE.sub(lambda match: spellings.get(_compute_sequence_key(match[0]), match[0]), text))
        for text in (actual_text, expected_text)
    )
    if expected and not expected_words:  # Such as a currency symbol or a check mark.
        return actual.split(), expected.split()
    actual_amounts, expected_amounts = (
        {_strip_zeros(word.text) for word in words if word.unit} for words in (actual_words, expected_words)
    )

    def format_word(word: Word) -> str:
        value = _strip_zeros(word.text)
        if value in actual_amounts and value in expected_amounts:
            return value + word.unit if word.unit or "." not in value else word.text
        # Without a unit, 1.10 can be the section after 1.9.
        return value if value in actual_amounts or value in expected_amounts or "." not in value else word.text

    return list(map(format_word, actual_words)), list(map(format_word, expected_words))


def _strip_zeros(text: str) -> str:
    return text.rstrip("0").rstrip(".") if SHORT_DECIMAL.fullmatch(text) else text


def _normalize_text(text: str) -> str:
    return unicodedata.normalize("NFKC", DIGIT_SUFFIX.sub(" ", text)).casefold().translate(SEPARATOR_SPELLINGS)


def _compute_sequence_key(text: str) -> str:
    """Is equal for the spellings of a NUMBER_SEQUENCE that differ in their spaces, or repeat the unit of a range."""
    return REPEATED_UNIT.sub(r"\g<start>", text.replace(" ", ""))


def _split_words(text: str) -> list[Word]:
    return [_parse_number(match) if match["number"] else Word(match[0]) for match in WORD.finditer(text)]


def _parse_number(match: regex.Match[str]) -> Word:
    """Removes the separators of thousands."""
    number, unit = match["number"], "".join(match.captures("unit"))
    number = GROUPED_INTEGER.sub(lambda integer: "".join(filter(str.isdecimal, integer[0])), number)
    number = f"0{number}" if number.startswith(".") else number
    return Word((match["sign"] or "") + number, unit)
