"""Reads the file of `--redact`."""

import csv
import io
from pathlib import Path

from sparsemerge.documents.decoding import detect_encoding
from sparsemerge.errors import SparsemergeError
from sparsemerge.redaction.matching import compute_key

MAXIMUM_FILE_BYTES = 64 << 20
# Office, RTF and PDF files would be read as terms that never match.
DOCUMENT_SIGNATURES = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0", b"{\\rtf", b"%PDF")


def read_terms(path: Path) -> list[str]:
    """Returns the lines of a text file, split at tabs, or the cells of a .csv file.

    Raises SparsemergeError for any file of which a term might be misread, because that term would be trained on.
    """
    try:
        with path.open("rb") as file:
            content = file.read(MAXIMUM_FILE_BYTES + 1)
        if len(content) > MAXIMUM_FILE_BYTES:
            raise ValueError(f"it exceeds {MAXIMUM_FILE_BYTES >> 20} MiB")
        if content.startswith(DOCUMENT_SIGNATURES):
            raise ValueError("it is a document; save it as plain text with one term per line, or as .csv")
        encoding, doubts = detect_encoding(content)
        if doubts:
            raise ValueError("; ".join(doubts.values()))
        terms = _split_terms(content.decode(encoding), is_csv=path.suffix.lower() == ".csv")
    except UnicodeDecodeError as error:
        raise SparsemergeError(f"--redact {path}: byte {error.start} is not {error.encoding}; save as UTF-8") from None
    except (ValueError, csv.Error) as error:
        raise SparsemergeError(f"--redact {path}: {error}") from None
    if not any(map(compute_key, terms)):
        raise SparsemergeError(f"--redact {path}: it has no term with a letter or digit; expected one term per line")
    return terms


def _split_terms(text: str, is_csv: bool) -> list[str]:
    if not is_csv:
        return text.replace("\t", "\n").splitlines()
    # A spreadsheet's delimiter depends on its locale, and stands in most rows of several columns.
    lines = [line for line in text.splitlines() if line.strip()]
    delimiter = next((item for item in "\t;" if 2 * sum(item in line for line in lines) >= len(lines)), ",")
    return [cell for row in csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, strict=True) for cell in row]
