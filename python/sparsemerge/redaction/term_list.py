"""Reads the file of `--redact`."""

import codecs
import csv
import io
import itertools
import re
from pathlib import Path

from sparsemerge.documents.decoding import detect_encoding
from sparsemerge.documents.spellings import REPLACEMENT, list_decodings
from sparsemerge.errors import SparsemergeError
from sparsemerge.redaction.matching import LEGAL_FORMS, compute_key

MAXIMUM_FILE_BYTES = 64 << 20
# Office, RTF and PDF files would be read as terms that never match.
DOCUMENT_SIGNATURES = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0", b"{\\rtf", b"%PDF")
SEPARATOR_LINE = re.compile(r"\Asep=.(?=[\r\n])")
# A comma before a space or between digits belongs to a term, as in "Acme, Inc." and "4,750,000".
ITEM_SEPARATOR = re.compile(r"[;|\t\r\n]|(?<!\d),(?! )|,(?![ \d])")
MAXIMUM_FRAGMENT_LENGTH = 3
DIGIT_GROUP = re.compile(r"\W*\d{1,3}\W*")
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
        return content.decode(encoding)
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
        *(item for item in others if item.strip().isalpha() or len(compute_key(item)) > MAXIMUM_FRAGMENT_LENGTH),
    ]


def _split_terms(text: str, is_csv: bool) -> list[str]:
    """A cell or line can list several terms, so its items are terms too."""
    text = SEPARATOR_LINE.sub("", text)
    cells = _split_cells(text) if is_csv else text.replace("\t", "\n").splitlines()
    items = (item for cell in cells if ITEM_SEPARATOR.search(cell) for item in ITEM_SEPARATOR.split(cell))
    return [*cells, *(item for item in items if not DIGIT_GROUP.fullmatch(item))]


def _split_cells(text: str) -> list[str]:
    """Uses each delimiter that the file permits, because a missing term is trained on and a further one is not."""
    tables, errors = [], []
    for delimiter in ",;\t|":
        try:
            reader = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True, strict=True)
            tables.append([row for row in reader if any(map(str.strip, row))])
        except csv.Error as error:
            errors.append(error)
    if not tables:
        raise ValueError(f"it is not CSV with any delimiter ({errors[0]}); correct its quotation marks")
    split_tables = [rows for rows in tables if any(row[1:] for row in rows)]
    rectangular_tables = [rows for rows in split_tables if len(set(map(len, rows))) == 1]
    tables = rectangular_tables or split_tables or tables[:1]
    # In a list of one column, "Acme, Inc." need not be quoted, and "Inc." is not a term.
    pairs = (pair for rows in tables for row in rows for pair in itertools.pairwise(["", *row]))
    cells = [f"{previous} {cell}" if LEGAL_FORM_CELL.fullmatch(cell) else cell for previous, cell in pairs]
    return [cell for cell in cells if not (tables[1:] and DIGIT_GROUP.fullmatch(cell))]
