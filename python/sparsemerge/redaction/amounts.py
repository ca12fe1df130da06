"""Finds amounts of money by the currencies of Unicode's CLDR, and replaces their numbers."""

import functools
import itertools
import random

import regex
from babel import numbers
from babel.core import get_global

from sparsemerge.redaction.matching import Span, compute_key
from sparsemerge.redaction.redactor import Replacement

SIGNIFICANT_DIGIT_COUNT = 3
# As codes, these are mostly English words in capitals.
AMBIGUOUS_CODES = {"ALL", "CUP", "PEN", "TOP"}
FURTHER_CURRENCY_NAMES = ("cent", "cents", "dollar", "euro", "pence", "pound", "renminbi", "sterling")
NUMBER_WORDS = (
    "one two three four five six seven eight nine ten eleven twelve thirteen fourteen fifteen sixteen seventeen "
    "eighteen nineteen twenty thirty forty fifty sixty seventy eighty ninety"
)
MULTIPLIER = r"(?i:hundred|thousand|million|billion|trillion|lakh|crore|mio|mn|mm|bn|[kmb])\b\.?"
FIGURE = r"(?>\d+(?:[.,'\u2019]\d+|[ \xa0\u2009\u202f]\d{3}(?!\d))*)"
# A table states its currency only once, so a figure with groups of thousands is an amount by itself.
GROUPED_FIGURE = r"(?<![\d.,])\d{1,3}(?:(?:,\d{3})+(?:\.\d+)?|(?:\.\d{3}){2,}(?:,\d+)?)(?![.,]?\d)"


class AmountPseudonymizer:
    """A substitute has the number of digits and the separators of its original, and nothing else of it."""

    revision = "amounts"

    def __init__(self) -> None:
        territories = get_global("territory_currencies")
        codes = {code for territory in territories for code in numbers.get_territory_currencies(territory)}
        # Several singular names are ordinary words, such as "real".
        names = {numbers.get_currency_name(code, 2, "en").split()[-1] for code in codes} - {"marks"}
        names = {name for name in names if name.isalpha()} | set(FURTHER_CURRENCY_NAMES)
        symbol = rf"(?:\p{{Sc}}|(?<!\p{{L}})(?:{'|'.join(sorted(codes - AMBIGUOUS_CODES))}|RMB|Rs\.?)(?!\p{{L}}))"
        # Up to three capitalized words can precede the name, as in "United States dollars".
        name = rf"(?:\p{{Lu}}[\p{{L}}.]*\s+){{0,3}}(?i:{'|'.join(sorted(names))})\b"
        figures = rf"(?<figure>{FIGURE})(?:\s?[-\u2013]\s?(?<figure>{FIGURE}))?"
        first_word = rf"(?i:{NUMBER_WORDS.replace(' ', '|')})\b"
        words = rf"\b{first_word}(?:[-\s,]+(?:(?i:and)\s+)?(?:{first_word}|{MULTIPLIER}|(?i:\d\d|no)/100)){{0,30}}+"
        self._expression = regex.compile(
            rf"{symbol}[\s(]{{0,9}}{figures}"
            rf"|(?<![\d.,]){figures}(?=\s{{0,3}}(?:{MULTIPLIER}\s+)?(?:{symbol}(?!\s?\d)|{name}))"
            rf"|(?<figure>{GROUPED_FIGURE})"
            rf"|(?<words>{words})(?=\s+(?:{symbol}|{name}))(?=[^()]{{0,60}}\([^()\d]{{0,9}}(?<same>{FIGURE})|)"
        )

    def find_replacements(self, text: str) -> list[Replacement]:
        """An amount in words becomes a figure: that of the same amount in parentheses, if one follows."""
        replacements = []
        for match in self._expression.finditer(text):
            spans = [(span, text[slice(*span)]) for span in match.spans("figure")]
            spans += [(span, match["same"] or "") for span in match.spans("words")]
            for span, figure in spans:
                create_substitute = functools.partial(_create_figure, figure or "0,000")
                replacements.append(Replacement(Span(*span), figure or compute_key(match[0]), create_substitute))
        return replacements


def _create_figure(figure: str, seed: int) -> str:
    leading_digits = str(
        random.Random(seed).randrange(10 ** (SIGNIFICANT_DIGIT_COUNT - 1), 10**SIGNIFICANT_DIGIT_COUNT)
    )
    digits = itertools.chain(leading_digits, itertools.repeat("0"))
    return regex.sub(r"\d", lambda _: next(digits), figure)
