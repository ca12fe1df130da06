"""Normalizes the names and values that exclusions match, in the same way for paths and for all formats."""

import ast
import contextlib
import datetime
import decimal
import itertools
import re
import unicodedata
import warnings
from collections.abc import Iterable, Iterator

import regex

from sparsemerge.documents.json_objects import JSON_DECODER, list_pairs

# Text without a declared encoding is matched in each of these: Windows, DOS, Macintosh and ISO code pages.
LEGACY_ENCODINGS = (
    *("cp1252", "utf-8", "cp1250", "cp1251", "cp1253", "cp1254", "cp1255", "cp1256", "cp1257", "cp1258", "cp874"),
    *("cp437", "cp720", "cp737", "cp775", "cp850", "cp852", "cp855", "cp857", "cp860", "cp862", "cp863", "cp865"),
    *("cp866", "mac_roman", "mac_latin2", "mac_cyrillic", "iso8859-2", "iso8859-5", "iso8859-7", "iso8859-15"),
    *("koi8-u", "cp932", "euc_jp", "gb18030", "cp949", "cp950"),
)
REPLACEMENT = "\N{REPLACEMENT CHARACTER}"
KEY_MARK, FALSE_TEXTS = "\0", ("no", "n", "false", "0")
UNDECODED_BYTE = re.compile("[\udc80-\udcff]")
NON_ASCII_RUN = re.compile(r"[^\0-\x7f]+")
INVISIBLE_CHARACTER = regex.compile(r"\p{Default_Ignorable_Code_Point}")
# Word processors substitute these for the characters of a keyboard.
TYPOGRAPHY = str.maketrans(
    dict.fromkeys("\u2018\u2019\u201a\u02bc\xb4", "'")
    | dict.fromkeys("\u201c\u201d\u201e", '"')
    | dict.fromkeys("\u2010\u2011\u2012\u2013\u2014\u2212", "-")
)
SEPARATORS = re.compile(r" ?[/\\][/\\ ]*")
NUMBER = re.compile(r"[-+]?[0-9]{1,40}(\.[0-9]{0,40})?([eE][-+]?[0-9]{1,2})?")
# Excel saves such a number as 1.23457E+11.
LONG_INTEGER, SPREADSHEET_ROUNDING = re.compile("[0-9]{12,40}"), decimal.Context(6, decimal.ROUND_HALF_UP)
# The groups of thousands and the decimal separator of each locale.
LOCAL_NUMBERS = [
    (re.compile(rf"-?([0-9]+|[0-9]{{1,3}}([{groups}][0-9]{{3}})+)([{point}][0-9]+)?"), re.compile(f"[{groups}]"))
    for groups, point in ((r",'\u2019\s", "."), (r".'\u2019\s", ","))
]
TIMESTAMP = re.compile(r"(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d(?::\d\d)?)([-+.:\dZ ]*)")
# An item can contain the later separators, as in "Acme, Inc.; Bolt".
LIST_SEPARATORS = [re.compile(f"[{characters}]") for characters in (";|", r";|\t\r\n", r";|\t\r\n,")]
KEYED_ITEM = re.compile(r"""(['"])([^'"]*)\1: *(?:'([^']*)'|"([^"]*)"|([^,'"\[\]{}]+))""")
QUOTED_ITEM = re.compile(r"""'([^']*)'|"([^"]*)"|([^,'"\[\]{}]+)""")
ADDRESS = re.compile(r"""((?:"[^"@]{1,64}"|(?<![^\s<>,;:"()\[\]])[^\s<>,;:"()\[\]@]++)@[\w.-]+)""")
NAME_SEPARATOR = re.compile(r"""[,;:<>"()\[\]]""")
ENCLOSING_CHARACTERS = " ,;:<>\"'"
MAXIMUM_LITERAL_LENGTH = 1 << 20
# A longer value with undecoded bytes and control characters is binary, such as a PDF file in a Parquet column.
MAXIMUM_PADDED_LENGTH = 256
CONTROL_CHARACTER = re.compile(r"[\0-\x08]")
# Windows decodes the bytes that its code page 1252 lacks as control characters.
UNDEFINED_BYTES = {byte: 0xDC00 + byte for byte in b"\x81\x8d\x8f\x90\x9d"}


def list_decodings(text: str) -> list[str]:
    """Returns `text` with its surrogate-escaped bytes in each of LEGACY_ENCODINGS. Other path components remain."""
    if not UNDECODED_BYTE.search(text):
        return [text]
    decodings = []
    for encoding in LEGACY_ENCODINGS:
        with contextlib.suppress(UnicodeError):
            decodings.append(
                "/".join(
                    part.encode(errors="surrogateescape").decode(encoding) if UNDECODED_BYTE.search(part) else part
                    for part in text.split("/")
                )
            )
    return list(dict.fromkeys(decodings)) or [text]


def repair_mojibake(text: str, encoding: str = "cp1252") -> list[str]:
    """Returns the original of `text` if that can be UTF-8 that was decoded as `encoding`, as a spreadsheet does."""
    if not text.isascii():
        with contextlib.suppress(UnicodeError):
            return [text.translate(UNDEFINED_BYTES).encode(encoding, "surrogateescape").decode()]
    return []


def list_spellings(text: str) -> set[str]:
    """Returns `text` as it is, so that ? matches its ß, and folded. A pattern and a value match in any spellings."""
    decodings = {text, *list_decodings(text)}
    return {spelling for item in decodings for spelling in (unicodedata.normalize("NFC", item), _fold_text(item))}


def _fold_text(text: str) -> str:
    """Removes differences of case, white space, typography and path separators."""
    if not text.isascii():
        text = unicodedata.normalize("NFKC", INVISIBLE_CHARACTER.sub("", text).translate(TYPOGRAPHY))
    return SEPARATORS.sub("/", " ".join(unicodedata.normalize("NFC", text.casefold()).split()))


def mask_non_ascii(text: str) -> str:
    """A value with REPLACEMENT has lost characters, so it is compared with a pattern in this form."""
    return NON_ASCII_RUN.sub(REPLACEMENT, text)


def list_pattern_numbers(pattern: str) -> set[str]:
    """Returns `pattern`, a VALUE or NAME=VALUE, as it matches a number or timestamp in another format."""
    name, separator, value = pattern.rpartition("=")
    values = _list_numbers(value) | _list_instants(value) | {re.sub(r"^0+(?=[0-9]+\.[0-9*?]+$)", "", value)}
    if LONG_INTEGER.fullmatch(value):
        rounded = f"{SPREADSHEET_ROUNDING.normalize(decimal.Decimal(value)):e}"
        values |= {rounded, rounded.replace(".", ",")}
    return {name + separator + item for item in values}


def flatten_fields(fields: Iterable[tuple[object, object]], parent: str = "") -> Iterator[tuple[str, str]]:
    """Yields each scalar as text. The name of a nested one is its keys, joined by periods.

    A key is also a value of its object, as in {"Acme": "buyer"}, unless it is an unset flag. Its name ends
    with KEY_MARK.
    """
    for key, value in fields:
        name = f"{parent}{key}"
        if isinstance(value, dict):
            yield from ((name + KEY_MARK, str(item_key)) for item_key, item in list_pairs(value) if _is_set(item))
            yield from flatten_fields(list_pairs(value), f"{name}.")
        elif isinstance(value, list | tuple | set):
            yield from flatten_fields((name, item) for item in value)
        elif value is not None:
            yield name, str(value)
            if isinstance(value, str) and (nested := _parse_collection(value.strip())):
                yield from flatten_fields([(name, nested)])


def _is_set(value: object) -> bool:
    return bool(value) and not (isinstance(value, str) and value.strip().lower() in FALSE_TEXTS)


def parse_literal(text: str) -> object:
    """Returns the value that `text` is in JSON or, as pandas writes it to a CSV cell, in Python. Otherwise None."""
    with contextlib.suppress(ValueError, RecursionError):
        return JSON_DECODER.decode(text)
    errors = ValueError, SyntaxError, TypeError, RecursionError, MemoryError
    with contextlib.suppress(*errors), warnings.catch_warnings(action="ignore"):
        return ast.literal_eval(text) if len(text) <= MAXIMUM_LITERAL_LENGTH else None
    return None


def _parse_collection(text: str) -> object:
    """A cell can hold a list or a dictionary. NumPy prints no commas, and PostgreSQL prints braces."""
    if not (text.startswith(("[", "{", "('", '("')) and text.endswith(("]", "}", ")"))):
        return None
    if isinstance(value := parse_literal(text), dict) or (value and "{" in text[1:]):
        return value
    # The representation of a NumPy array, of NaN or of a date is no literal.
    entries = ({key: "".join(groups).strip()} for _, key, *groups in KEYED_ITEM.findall(text))
    return [value, *entries, *("".join(groups).strip() for groups in QUOTED_ITEM.findall(text[1:-1]))]


def list_field_names(name: str) -> set[str]:
    """Returns the spellings of each run of keys in a name of flatten_fields, or in a column such as `client.name`."""
    keys = [key.strip() for key in name.split(".")]
    runs = (".".join(keys[start:end]) for start, end in itertools.combinations(range(len(keys) + 1), 2))
    return {spelling for run in runs for spelling in list_spellings(run)}


def list_field_values(value: str) -> set[str]:
    """Returns the spellings of `value`, of each item if it is a list, and of the numbers and dates among them."""
    if (
        len(value) > MAXIMUM_PADDED_LENGTH
        and CONTROL_CHARACTER.search(value.rstrip("\0"))
        and UNDECODED_BYTE.search(value)
    ):
        return {value}
    items = {value}
    for text in list_decodings(value) + repair_mojibake(value):
        parts = {text, *(part for separator in LIST_SEPARATORS for part in separator.split(text))}
        items.update([text], (part.strip().strip(marks) for part in parts for marks in ("\"'", "\"'()")))
        items.update(split_addresses(text) if "@" in text else ())
    for item in list(items):
        items |= _list_numbers(item.removeprefix('="'))  # Exports keep Excel from dropping zeros with ="007".
        if match := TIMESTAMP.fullmatch(item):
            items.update([match[1]], (f"{match[1]}{mark}{match[2]}{end}" for mark in "T " for end in ("", match[3])))
            items |= _list_instants(item) | _list_instants(re.sub(r" *(Z|[-+][\d:]+)$", "", item))
    return {spelling for item in items if item or not value for spelling in list_spellings(item)}


def _list_instants(text: str) -> set[str]:
    """Returns the timestamp `text` as Python prints it, in its own time zone and in UTC."""
    if match := TIMESTAMP.fullmatch(text.upper()):
        with contextlib.suppress(ValueError, OverflowError):
            time = datetime.datetime.fromisoformat(f"{match[1]}T{match[2]}{match[3].replace(' ', '')}")
            return {str(time), str(time.astimezone(datetime.UTC) if time.tzinfo else time)}
    return set()


def _list_numbers(text: str) -> set[str]:
    """Returns the shortest decimal form of each number that `text` can mean, and its form with a decimal point."""
    if not text[-1:].isdigit():
        return set()
    texts = {groups.sub("", text).replace(",", ".") for number, groups in LOCAL_NUMBERS if number.fullmatch(text)}
    # A period is a decimal point if it can be one, so that matter 1.002 is not matter 1002.
    texts = {text} if NUMBER.fullmatch(text) else set(filter(NUMBER.fullmatch, texts))
    return texts | {f"{decimal.Decimal(item).normalize(decimal.Context(prec=80)):f}" for item in texts}


def split_addresses(text: str) -> set[str]:
    """Returns the addresses and display names of a list in any syntax. A strict parser would stop at a defect."""
    text = " ".join(re.sub(r"\\(\W)", r"\1", INVISIBLE_CHARACTER.sub("", text)).split())
    # An address may have comments and spaces around its @ and its periods.
    compact_text = re.sub(r" ?([@.]) ?", r"\1", re.sub(r"\([^()]*\)", "", text))
    items = {address for item in (text, re.sub(" ?@ ?", "@", text), compact_text) for address in ADDRESS.findall(item)}
    for address in list(items):
        local_part, _, domain = address.rstrip(".").rpartition("@")
        with contextlib.suppress(UnicodeError):
            domain = domain.encode().decode("idna")
        items.add(f"{local_part.strip(ENCLOSING_CHARACTERS)}@{domain}")
    for part in ADDRESS.split(text)[::2]:
        for name in (item.strip(ENCLOSING_CHARACTERS) for item in [part, *re.split('[;:"(]', part)]):
            surname, _, given_name = name.partition(",")
            items.update([name, f"{given_name} {surname}"], NAME_SEPARATOR.split(name))
    return {item.strip(ENCLOSING_CHARACTERS) for item in items} - {""}
