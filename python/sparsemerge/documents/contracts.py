"""Reads contracts from .txt, .md, .docx, .pdf and JSON Lines files."""

import contextlib
import dataclasses
import gzip
import io
import json
import lzma
import os
import unicodedata
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO

from sparsemerge.errors import SparsemergeError

# Limits one document file or one JSON line, each of which is held in memory.
MAXIMUM_CONTRACT_BYTES = 256 << 20
# Paragraphs and runs in document order. Unlike Document.paragraphs, this includes tables, content controls and tracked
# insertions. It excludes tracked deletions, and the second copy that Word stores of each text box.
DOCX_TEXT_XPATH = (
    "descendant::*[self::w:p or self::w:r]"
    "[not(ancestor::w:del or ancestor::w:moveFrom or ancestor::*[local-name() = 'Fallback'])]"
)
JSON_LINES_OPENERS: dict[str, Callable[..., IO[bytes] | io.BufferedIOBase]] = {
    ".jsonl": open,
    ".ndjson": open,
    ".jsonl.gz": gzip.open,
    ".jsonl.xz": lzma.open,
}


@dataclasses.dataclass(frozen=True)
class Contract:
    """The text of one contract. `identifier`, `type` and `label` come from the JSON fields id, type and label."""

    text: str
    identifier: str
    type: str
    label: str | None = None


@dataclasses.dataclass(frozen=True)
class Problem:
    """Input that is not used. `kind` is empty, scanned, unreadable or unsupported."""

    location: str
    kind: str
    detail: str

    def __str__(self) -> str:
        return f"{self.location!r} is {self.kind}: {self.detail}"


def list_files(root: Path) -> Iterator[Path | Problem]:
    """Yields `root` if it is a file, or else every file below it in sorted order. Each directory is visited once."""
    if not root.exists():
        raise SparsemergeError(f"the data path {root} does not exist; pass a directory of contracts with --data")
    if not root.is_dir():
        yield root
        return
    errors: list[OSError] = []
    visited: set[Path] = set()
    for directory, directory_names, file_names in os.walk(root, onerror=errors.append, followlinks=True):
        resolved = Path(directory).resolve()
        if resolved in visited:
            directory_names.clear()
            continue
        visited.add(resolved)
        directory_names.sort()
        yield from (Path(directory, name) for name in sorted(file_names))
    yield from (Problem(error.filename, "unreadable", str(error.strerror)) for error in errors)


def is_json_lines(path: Path) -> bool:
    """Reports whether the file holds one contract per line."""
    return path.name.lower().endswith(tuple(JSON_LINES_OPENERS))


def read_file(path: Path) -> Iterator[Contract | Problem]:
    """Yields the contracts of one file, and a Problem for each part of it that cannot be used."""
    try:
        if not path.is_file():
            yield Problem(str(path), "unreadable", "not a regular file, or a broken link")
        elif is_json_lines(path):
            yield from _read_json_lines(path)
        elif path.suffix.lower() not in DOCUMENT_READERS:
            yield Problem(str(path), "unsupported", "save it as .txt, .md, .docx, .pdf or .jsonl")
        elif path.stat().st_size == 0:
            yield Problem(str(path), "empty", "it has 0 bytes")
        elif path.stat().st_size > MAXIMUM_CONTRACT_BYTES:
            yield Problem(str(path), "unreadable", f"it exceeds {MAXIMUM_CONTRACT_BYTES >> 20} MiB; split it")
        else:
            yield from DOCUMENT_READERS[path.suffix.lower()](path)
    except UnicodeDecodeError as error:
        yield Problem(str(path), "unreadable", f"byte {error.start} is not UTF-8; save the file as UTF-8")
    except Exception as error:  # The parsers raise many types, and one damaged file must not end the scan.
        yield Problem(str(path), "unreadable", f"{type(error).__name__}: {error}")


def read_contracts(root: Path) -> Iterator[Contract | Problem]:
    """Yields the result of read_file for every file of list_files."""
    for path in list_files(root):
        yield from [path] if isinstance(path, Problem) else read_file(path)


def _create_contract(location: str, text: str, **fields: str | None) -> Contract | Problem:
    lines = io.StringIO(text.replace("\N{NO-BREAK SPACE}", " "), newline=None)
    text = unicodedata.normalize("NFC", "\n".join(line.rstrip() for line in lines)).strip()
    if not text:
        return Problem(location, "empty", "it has no text")
    if "\0" in text:
        return Problem(location, "unreadable", "it contains NUL characters; save the file as UTF-8")
    text.encode()  # Raises on the unpaired surrogates that JSON escapes can produce.
    return Contract(text, fields.get("id") or location, fields.get("type") or "", fields.get("label"))


def _read_text(path: Path) -> Iterator[Contract | Problem]:
    yield _create_contract(str(path), path.read_text(encoding="utf-8-sig"), type=path.parent.name)


def _read_docx(path: Path) -> Iterator[Contract | Problem]:
    import docx  # The parsers are imported on use, so that other formats do not pay for them.

    body = docx.Document(str(path)).element.body
    text = "".join("\n" if element.tag.endswith("}p") else element.text for element in body.xpath(DOCX_TEXT_XPATH))
    if not text.strip() and body.xpath(".//w:drawing | .//w:pict"):
        yield Problem(str(path), "scanned", "it has images but no text; run OCR on it")
    else:
        yield _create_contract(str(path), text, type=path.parent.name)


def _read_pdf(path: Path) -> Iterator[Contract | Problem]:
    import pypdfium2

    page_texts, scanned_page_count = [], 0
    with contextlib.closing(pypdfium2.PdfDocument(path)) as document:
        for page in document:
            # PDFium marks a hyphen at the end of a line with U+0002.
            page_texts.append(page.get_textpage().get_text_bounded().replace("\x02", ""))
            if not page_texts[-1].strip() and any(page.get_objects([pypdfium2.raw.FPDF_PAGEOBJ_IMAGE])):
                scanned_page_count += 1
    if scanned_page_count:
        detail = f"{scanned_page_count} of {len(page_texts)} pages have images but no text; run OCR on it"
        yield Problem(str(path), "scanned", detail)
    if scanned_page_count < len(page_texts):
        yield _create_contract(str(path), "\n".join(page_texts), type=path.parent.name)


def _read_json_lines(path: Path) -> Iterator[Contract | Problem]:
    opener = next(opener for suffix, opener in JSON_LINES_OPENERS.items() if path.name.lower().endswith(suffix))
    is_empty = True
    with opener(path, "rb") as file:
        for line_number, line in enumerate(iter(lambda: file.readline(MAXIMUM_CONTRACT_BYTES), b""), start=1):
            if line.strip():
                is_empty = False
                yield _parse_record(f"{path}:{line_number}", line)
    if is_empty:
        yield Problem(str(path), "empty", "it has no records")


def _parse_record(location: str, line: bytes) -> Contract | Problem:
    try:
        record = json.loads(line.decode("utf-8-sig"))
        if not isinstance(record, dict) or not isinstance(record.get("text"), str):
            return Problem(location, "unreadable", 'expected a JSON object with the string field "text"')
        fields = {name: str(record[name]) for name in ("id", "type", "label") if record.get(name) is not None}
        return _create_contract(location, record["text"], **fields)
    except ValueError as error:
        return Problem(location, "unreadable", f"expected one JSON object per line, in UTF-8: {error}")


DOCUMENT_READERS = {".txt": _read_text, ".md": _read_text, ".docx": _read_docx, ".pdf": _read_pdf}
