"""Reads the file of `--redact`."""

import codecs
import csv
import io
import itertools
import re
from pathlib import Path
from typing import Any

from sparsemerge.documents.decoding import detect_encoding
from sparsemerge.documents.spellings import REPLACEMENT, list_decodings, repair_mojibake
from sparsemerge.errors import SparsemergeError
from sparsemerge.redaction.matching import LEGAL_FORMS, compute_key

MAXIMUM_FILE_BYTES = 64 << 20
# Office, RTF and PDF files would be read as terms that never match.
DOCUMENT_SIGNATURES = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0", b"{\\rtf", b"%PDF")
SEPARATOR_LINE = re.compile(r"\Asep=.(?=[\r\n])")
# A comma before a space or between digits belongs to a term, as in "Acme, Inc." and "4,750,000".
ITEM_SEPARATOR = re.compile(r"[;|\t\r\n]|(?<!\d),(?! )|,(?![ \d])|\", +\"|', +'")
MAXIMUM_FRAGMENT_LENGTH = 3
GROUPED_NUMBER = re.compile(r"\d+(?:,\d+)+")
QUOTED_TEXT = re.compile('"[^"]*"')
# ASCII with a line break, as UTF-16LE decodes it. U+0A0D is unassigned, and no word mixes the other ranges.
APPENDED_ASCII = re.compile("\u0a0d|[\u3030-\u7e7e][\u0a20-\u0a7e]")
LEGAL_FORM_CELL = re.compile(rf"(?i)\s*(?:{LEGAL_FORMS})\.\s*|\s*(?:Inc|LL[CP]|Ltd)\s*")


def read_terms(path: Path) -> list[str]:
    """Returns the lines of a text file, split at tabs, or the cells of a .csv file, in each possible code page.

    Raises SparsemergeError for any file of which a term might be misread, because that term would be trained on.
    """
    try:
        with path.open("rb") as file:
            content = file.read(MAXIMUM_FILE_BYTES + 1)
        if len(content) > MAXIMUM_FILE_BYTES:
            raise ValueError(f"it exceeds {MAXIMUM_FILE_BYTES >> 20} MiB")
        if content.startswith(DOCUMENT_SIGNATURES):
            raise ValueError("it is a document; save it as plain text with one term per line, or as .csv")
        terms = _split_terms(_decode_list(content), is_csv=path.suffix.lower() == ".csv")
    except UnicodeDecodeError as error:
        raise SparsemergeError(f"--redact {path}: byte {error.start} is not {error.encoding}; save as UTF-8") from None
    except (ValueError, csv.Error) as error:
        raise SparsemergeError(f"--redact {path}: {error}") from None
    terms = [decoding for term in terms for decoding in _list_term_decodings(term)]
    if not any(map(compute_key, terms)):
        raise SparsemergeError(f"--redact {path}: it has no term with a letter or digit; expected one term per line")
    return terms


def _decode_list(content: bytes) -> str:
    """A list is too short to show its code page, so its bytes become surrogate escapes unless it is Unicode."""
    if b"\0" in content or content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) or b"\x1b" in content:
        if not (encoding := detect_encoding(content)[0].lower()).startswith(("utf-16", "utf-32")):
            raise ValueError("it has control characters; save it as UTF-8")
        if APPENDED_ASCII.search(text := content.decode(encoding)):
            raise ValueError(f"it is {encoding}, but has appended lines in ASCII; save it as UTF-8")
        # Without a line break, appended ASCII cannot be told from Chinese, so both readings are terms.
        last_line = content.rpartition(b"\0")[2].decode("ascii", "surrogateescape")
        return f"{text}\n{last_line}" if last_line.isprintable() and last_line.strip()[2:] else text
    try:
        text = content.decode("utf-8-sig")
    except UnicodeDecodeError:
        return content.removeprefix(codecs.BOM_UTF8).decode("ascii", "surrogateescape")
    if REPLACEMENT in text:
        line_number = text.count("\n", 0, text.index(REPLACEMENT)) + 1
        raise ValueError(f"line {line_number} has U+FFFD in place of a character that was lost; correct it")
    return text


def _list_term_decodings(term: str) -> list[str]:
    """Omits a short decoding with symbols: in a wrong code page, the remaining letters can be an ordinary word."""
    first, *others = list_decodings(term)
    return [
        first,
        *repair_mojibake(term),
        *(item for item in others if item.strip().isalpha() or len(compute_key(item)) > MAXIMUM_FRAGMENT_LENGTH),
    ]


def _split_terms(text: str, is_csv: bool) -> list[str]:
    """A cell or line can list several terms, so its items are terms too."""
    text = SEPARATOR_LINE.sub("", text)
    if not is_csv:
        lines = text.replace("\t", "\n").splitlines()
        # The only line of a file is a list, as in "Acme, Bolt".
        items = text.split(", ") if len(text.strip().splitlines()) == 1 else []
        return _add_items([*lines, *itertools.filterfalse(LEGAL_FORM_CELL.fullmatch, items)])
    tables, terms = _parse_tables(text), []
    for delimiter, rows in tables.items():
        # In a list of one column, "Acme, Inc." need not be quoted, and "Inc." is not a term.
        pairs = (pair for row in rows for pair in itertools.pairwise(["", *row]))
        cells = [f"{previous} {cell}" if LEGAL_FORM_CELL.fullmatch(cell) else cell for previous, cell in pairs]
        # If another delimiter fits too, the groups of "4,750,000" are no terms.
        numbers = GROUPED_NUMBER.findall(text) if delimiter == "," and len(tables) > 1 else []
        fragments = {
            group for number in numbers for group in number.split(",") if len(group) <= MAXIMUM_FRAGMENT_LENGTH
        }
        terms += [term for term in _add_items(cells) if compute_key(term) not in fragments]
    return terms


def _add_items(cells: list[str]) -> list[str]:
    items = (item for cell in cells if ITEM_SEPARATOR.search(cell) for item in ITEM_SEPARATOR.split(cell))
    return [*cells, *itertools.filterfalse(LEGAL_FORM_CELL.fullmatch, items)]


def _parse_tables(text: str) -> dict[str, list[list[str]]]:
    """Uses each delimiter that the file permits, because a missing term is trained on and a further one is not."""
    tables, errors = {}, {}
    for delimiter in ",;\t|":
        try:
            tables[delimiter] = _parse_rows(text, delimiter=delimiter, strict=True)
        except csv.Error as error:
            errors[delimiter] = error
    if not tables:
        raise ValueError(f"it is not CSV with any delimiter ({errors[',']}); correct its quotation marks")
    split_tables = {delimiter: rows for delimiter, rows in tables.items() if any(row[1:] for row in rows)}
    if rectangular_tables := {key: rows for key, rows in split_tables.items() if len(set(map(len, rows))) == 1}:
        return rectangular_tables
    # A typed list has no quoting, but can have quotation marks.
    for delimiter in filter(QUOTED_TEXT.sub("", text).__contains__, errors):
        split_tables[delimiter] = _parse_rows(text, delimiter=delimiter, quoting=csv.QUOTE_NONE)
    return split_tables or dict(itertools.islice(tables.items(), 1))


def _parse_rows(text: str, **dialect: Any) -> list[list[str]]:
    reader = csv.reader(io.StringIO(text, newline=""), skipinitialspace=True, **dialect)
    return [row for row in reader if any(map(str.strip, row))]
