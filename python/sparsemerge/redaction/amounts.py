"""Finds amounts of money by the currencies of Unicode's CLDR, and replaces their numbers."""

import functools
import itertools
import random

import regex
from babel import numbers
from babel.core import get_global

from sparsemerge.redaction.matching import Span, compute_key
from sparsemerge.redaction.redactor import Context, Replacement

SIGNIFICANT_DIGIT_COUNT = 3
# As codes, these are mostly English words in capitals.
AMBIGUOUS_CODES = {"ALL", "CUP", "PEN", "TOP"}
FURTHER_CURRENCY_NAMES = (
    *("cent", "cents", "dollar", "euro", "pence", "penny", "pound", "renminbi", "sterling", "rupee", "paise"),
    *("franc", "peso", "dirham", "riyal", "krona", "krone"),
)
FURTHER_CURRENCY_SIGNS = (
    "RMB",
    "NIS",
    r"Rs\.?",
    r"S?Fr\.",
    r"[Kk]r\.?",
    "z\u0142",
    "K\u010d",
    "[Uu]sd",
    "[Ee]ur",
    "[Gg]bp",
)
FURTHER_QUALIFIERS = {"united", "states", r"u\.s\.", "american", "lawful"}
NUMBER_WORDS = (
    "one two three four five six seven eight nine ten eleven twelve thirteen fourteen fifteen sixteen seventeen "
    "eighteen nineteen twenty thirty forty fourty fifty sixty seventy eighty ninety"
)
SCALE_WORDS = "hundred|thousand|million|billion|trillion|lakh|lac|crore"
FRACTION_WORDS = "half|halves|thirds?|quarters?|(?:four|fif|eigh|ten|hundred|thousand)ths?"
MULTIPLIER = rf"(?i:(?:{SCALE_WORDS})s?|mio|mill?|mln|mrd|mn|mm|bn|cr|[kmb])\b\.?"
# It can begin with its decimal point, and end with a fraction.
FIGURE = (
    r"(?>(?:\d+|(?<![\p{L}\d.])\.\d+|(?<=\p{Lu}{3})\.\d+)"
    r"(?:[.,'\u2019]\d+|(?:,\s?|[ \xa0\u2009\u202f])\d{3}(?!\d))*(?:\s?[\xbc-\xbe]|[ -]\d/\d\b)?)"
)
RANGE_SEPARATOR = r"(?:\s?[-\u2013\u2014/]\s?|\s+(?i:[-\u2013\u2014]|to|and|or|through|up\s+to)\s+)"
# In "$500 and 30 days" or "$500 to 12 Main Street", the second figure is no amount.
OTHER_UNIT = (
    r"\s*(?:%|(?i:percent|per\s+cent|(?:business|calendar|working)\s|(?:day|week|month|year|hour|share|unit)s?\b"
    r"|(?:st|nd|rd|th)\b)|\p{Lu}\p{Ll}+\s+(?:\d{4}|Street|Road|Avenue)\b)"
)
# A citation such as "15 U.S.C. 78p", and a video's resolution.
NO_PENCE = (
    r"(?<!(?:\xa7|U\.?S\.?C\.?|\b(?i:section|clause|rule|article|paragraph|schedule|exhibit|form)s?)\s*)"
    r"(?!(?:480|720|1080|1440|2160)p)"
)
# A table states its currency only once, so a figure with groups of thousands is an amount by itself.
GROUPED_FIGURE = (
    r"(?<![\d.,])\d{1,3}(?:(?:(?:,\d\d)*(?:,\d{3})+|(?:['\u2019]\d{3})+)(?:\.\d+)?|(?:\.\d{3}){2,}(?:,\d+)?)(?![.,]?\d)"
)


class AmountPseudonymizer:
    """A substitute has the number of digits and the separators of its original, and nothing else of it."""

    uses_context = False
    revision = "amounts"

    def __init__(self) -> None:
        territories = get_global("territory_currencies")
        codes = {code for territory in territories for code in numbers.get_territory_currencies(territory)}
        # Several singular names are ordinary words, such as "real".
        names = {numbers.get_currency_name(code, 2, "en").split()[-1] for code in codes} - {"marks"}
        names = {name for name in names if name.isalpha()} | set(FURTHER_CURRENCY_NAMES)
        codes_and_signs = "|".join([*sorted(codes - AMBIGUOUS_CODES), *FURTHER_CURRENCY_SIGNS])
        symbol = rf"(?:\p{{Sc}}|[\u5143\u5186]|(?<!\p{{L}})(?:{codes_and_signs})(?!\p{{L}}))"
        bare_name = rf"(?i:{'|'.join(sorted(names))})\b"
        # Up to three words can precede the name, as in "United States dollars".
        qualifiers = {word.lower() for code in codes for word in numbers.get_currency_name(code, 2, "en").split()[:-1]}
        qualifier = "|".join(
            sorted({word for word in qualifiers if word.isalpha()} - {"of", "and", "the"} | FURTHER_QUALIFIERS)
        )
        name = rf"(?:(?:\p{{Lu}}[\p{{L}}.]*|{qualifier})\s+){{0,3}}{bare_name}"
        qualified_symbol = rf"(?:\p{{Lu}}[\p{{Lu}}.]{{0,3}}\s?)?{symbol}"
        currency = rf"(?:{qualified_symbol}|{name})"
        figure, scale = rf"(?<figure>{FIGURE})", rf"(?:[\s-]{{0,3}}{MULTIPLIER})?"
        first_word = rf"(?i:{NUMBER_WORDS.replace(' ', '|')}|{SCALE_WORDS}|half|quarter)\b"
        next_word = rf"(?:{first_word}|(?i:{FRACTION_WORDS}|zero|point)\b|{MULTIPLIER}|(?i:\d\d?|no|xx)/100\w*)"
        connector = r"[-\s,]+(?:(?i:and|&|to|or|of|an?)\s+){0,2}"
        after_figure = rf"(?<=[\d)][\s-]{{0,3}})(?i:{SCALE_WORDS})\b"  # As in "two (2) million".
        words = rf"(?<words>\b(?={first_word})(?!{after_figure}){first_word}(?:{connector}{next_word}){{0,30}}+)"
        same_figure = rf"(?=[^()]{{0,60}}\([^()\d]{{0,9}}?(?<same>{FIGURE})|)"
        # The same number in parentheses, as in "5 (five) million euros".
        repetition = rf"\s*\((?:{FIGURE}{scale}|{first_word}[^()]{{0,200}})\)"
        prefix = rf"(?:{symbol}|\b{bare_name})"
        # Triples the speed: a match begins at a word only if that is a number word, or precedes a number.
        number_word = first_word.removesuffix(r"\b")
        word_start = rf"(?<!\p{{L}})\p{{L}}++(?:(?<={number_word})|[\W_]*+(?:\d|{first_word}))"
        start = rf"(?=[\p{{Sc}}\d.(\u5143\u5186]|{word_start})"
        alternatives = (
            rf"(?:{symbol}(?:\):)?[\s(\[:|*_~+\u2212-]*+|\b{bare_name}\ ?(?=\d|\.\d)(?!{FIGURE}{OTHER_UNIT})){figure}"
            rf"(?:{scale}{RANGE_SEPARATOR}{figure}(?!{OTHER_UNIT}))*"
            rf"|(?<![\d.,]){figure}(?:{scale}{RANGE_SEPARATOR}{figure})?"
            rf"(?={scale}(?:[.,]-+|{repetition}|\)(?<=\({FIGURE}{scale}\)))?{scale}[\s-]*+"
            rf"(?:{qualified_symbol}(?!\s?\.?\d)|{name}|\({symbol}\)))"
            rf"|\((?<=\b{bare_name}\s*\(){figure}(?={scale}\))"
            rf"|(?<figure>{GROUPED_FIGURE})"
            rf"|(?<![\w.,]){NO_PENCE}{figure}(?=p\b(?!\(|\.m))"  # Pence.
            # A second rate has the currency of the first, as in "$5 per share or 875 per unit".
            rf"|(?<![\w.,]){figure}(?={scale}\s+per\s(?!cent))"
            rf"(?<={symbol}\s?\d[^;:\n]{{0,60}}?\s(?:or|and)\s+[\d.,]+)"
            rf"|{words}(?=(?:{repetition}|\))?{scale}[\s-]+{currency}|\s*\(\s*(?:{currency}|{FIGURE}{scale}\s*{currency}))"
            rf"{same_figure}"
            rf"|{prefix}[\s:(]*+{words}(?!{OTHER_UNIT}){same_figure}"
            # The words can also repeat a figure, as in "$500 (five hundred)".
            rf"|\((?<={prefix}\s*(?<same>{FIGURE}){scale}(?:/-)?\s*\(|\d\s*{prefix}\s*\()"
            rf"(?i:say|in\s+words)?[\s:]*{words}(?!{OTHER_UNIT})"
        )
        self._expression = regex.compile(f"{start}(?:{alternatives})")

    def find_replacements(self, text: str, context: Context) -> list[Replacement]:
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
    return regex.sub(r"\d", lambda _: next(digits), regex.sub(r"\s?[\xbc-\xbe]", "", figure))
