"""Streams the rows of JSON Lines, JSON, CSV and Parquet files."""

import codecs
import contextlib
import functools
import gzip
import io
import itertools
import json
import lzma
import math
import re
import zlib
from collections.abc import Iterator
from typing import IO

from sparsemerge.documents.chat_records import iterate_message_fields
from sparsemerge.documents.columns import (
    CONVERSATION_COLUMNS,
    EXPECTED_COLUMNS,
    MAXIMUM_TITLE_ROWS,
    Row,
    create_renamer,
    list_trained_names,
)
from sparsemerge.documents.decoding import detect_encoding
from sparsemerge.documents.delimited_text import read_delimited_rows
from sparsemerge.documents.extraction import Fields, LimitError, Problem
from sparsemerge.documents.json_objects import JSON_DECODER, list_pairs
from sparsemerge.documents.parquet import read_parquet_rows
from sparsemerge.documents.sources import MAXIMUM_CONTRACT_BYTES, Source
from sparsemerge.documents.spellings import flatten_fields, parse_literal, repair_mojibake

JSON_LINES_SUFFIXES = (".jsonl", ".ndjson", ".jsonl.gz", ".jsonl.xz")
# These often hold other data than contracts, so they need an approval.
TABLE_SUFFIXES = (".json", ".csv", ".tsv", ".parquet")
ENCODING_PREFIX_BYTES = 128 << 10
# The encoding is detected from the bytes that are not ASCII, with 100 bytes of context on each side.
LONG_ASCII_RUN = re.compile(rb"(?<![\0-\x7f])([\0-\x7f]{100})[\0-\x7f]+([\0-\x7f]{100})")
# Phonetic, Syriac and similar letters, which É or ß followed by a quotation mark form in Windows-1252.
ACCIDENTAL_UTF_8 = re.compile("[\u0240-\u0258\u025a-\u02af\u0700-\u07ff]")
JSON_BLOCK_LENGTH = 1 << 20
ARRAY_SYNTAX = re.compile(r"[\s,\[\]\N{BYTE ORDER MARK}]*")
# An array, or an object that continues on the next line.
MULTILINE_JSON = re.compile(r"[\s\N{BYTE ORDER MARK}]*(\[|\{ *\n)")
SIZE_PROBLEM = f"it exceeds {MAXIMUM_CONTRACT_BYTES >> 20} MiB; split it"


def iterate_rows(source: Source) -> Iterator[Row | Problem]:
    """The columns of a table get the names that JSON Lines has. Without those, there is only a Problem."""
    if source.has_suffix(".parquet"):
        yield from _rename_columns(source, read_parquet_rows(source))
        return
    encoding, omissions = detect_encoding(_sample_content(source))
    yield from (source.create_problem(kind, detail) for kind, detail in omissions.items())
    for row in _read_text_rows(source, encoding):
        yield row if isinstance(row, Problem) or encoding.lower().startswith("utf") else _add_raw_cells(row, encoding)


def split_cells(row: Row) -> tuple[Fields, Fields]:
    """Returns the cells that are trained on, and the fields that exclusions match."""
    cells = () if isinstance(row.cells, str) else row.cells
    names, trained_cells, fields = list_trained_names(dict(cells or row.alternative_cells)), [], []
    for cell in (*row.alternative_cells, *cells):
        if cell[0] not in names:
            fields.append(cell)
            continue
        trained_cells.append(cell)
        if not isinstance(cell[1], str):
            fields += iterate_message_fields(*cell)
    return tuple(trained_cells), tuple(fields)


def _read_text_rows(source: Source, encoding: str) -> Iterator[Row | Problem]:
    if source.has_suffix(".csv", ".tsv"):
        yield from _rename_columns(source, read_delimited_rows(source, functools.partial(_open_text, source, encoding)))
        return
    with _open_text(source, encoding) as file:
        if source.has_suffix(*JSON_LINES_SUFFIXES):
            yield from _read_json_lines(file)
        else:  # Hugging Face's datasets write JSON Lines with the suffix .json.
            read_rows = _read_json_array if MULTILINE_JSON.match(file.read(ENCODING_PREFIX_BYTES)) else _read_json_lines
            file.seek(0)
            yield from _rename_columns(source, read_rows(file))


@contextlib.contextmanager
def _open_text(source: Source, encoding: str) -> Iterator[IO[str]]:
    with source.open_decompressed() as file:
        yield io.TextIOWrapper(file, encoding, "surrogateescape")


def _sample_content(source: Source) -> bytes:
    """Returns the bytes that show the encoding. The first one that is not ASCII can be anywhere in the file."""
    sample = b""
    # The reader of the rows reports a damaged compressed file, after the rows that precede the damage.
    with (
        source.open_decompressed() as file,
        contextlib.suppress(EOFError, gzip.BadGzipFile, lzma.LZMAError, zlib.error),
    ):
        if b"\0" in (sample := file.read(ENCODING_PREFIX_BYTES)):  # UTF-16 or UTF-32.
            return sample
        while len(sample) <= ENCODING_PREFIX_BYTES and (block := file.read(ENCODING_PREFIX_BYTES)):
            sample += block[:100] if block.isascii() else LONG_ASCII_RUN.sub(rb"\1\2", block)
            sample = LONG_ASCII_RUN.sub(rb"\1\2", sample) if len(sample) > ENCODING_PREFIX_BYTES else sample
    return sample


def _add_raw_cells(row: Row, encoding: str) -> Row:
    """A code page is only detected, so exclusions also get the bytes of the fields, which they match in all others.

    A row whose text is also valid UTF-8 is refused, because redaction would miss a term in the wrong reading.
    """
    (trained_cells, fields), raw_cells = split_cells(row), []
    for cell in flatten_fields(fields):
        with contextlib.suppress(UnicodeEncodeError):  # It has a JSON escape.
            name, value = (text.encode(encoding, "surrogateescape").decode("ascii", "surrogateescape") for text in cell)
            raw_cells += [(name, value)] if (name, value) != cell else []
    texts = [text for _, text in flatten_fields(trained_cells)]
    if codecs.lookup(encoding).name != "cp1252":  # A short word of other scripts is often valid UTF-8 by itself.
        texts = [" ".join(texts)]
    repaired_texts = (item for text in texts for item in repair_mojibake(text, encoding))
    if any(not ACCIDENTAL_UTF_8.sub("", text).isascii() for text in repaired_texts):
        detail = f"its text is UTF-8, but other rows are {encoding}; save the whole file as UTF-8"
        return Row(row.number, detail, (*raw_cells, *fields))
    return row._replace(alternative_cells=(*raw_cells, *row.alternative_cells))


def _rename_columns(source: Source, rows: Iterator[Row | Problem]) -> Iterator[Row | Problem]:
    """An empty cell is no field."""
    first_rows = list(itertools.islice(rows, MAXIMUM_TITLE_ROWS))
    first_cells = [row.cells for row in first_rows if isinstance(row, Row)]
    renamers = (create_renamer(name for name, _ in cells) for cells in first_cells if not isinstance(cells, str))
    if not (rename := next(filter(None, renamers), None)):
        if any(row.exceeds_limit for row in first_rows if isinstance(row, Row)):
            raise LimitError(SIZE_PROBLEM)
        yield from [source.create_problem("unsupported", EXPECTED_COLUMNS)] if first_cells else first_rows
        return
    for row in itertools.chain(first_rows, rows):
        if isinstance(row, Problem):
            yield row
        elif isinstance(row.cells, str):
            yield row._replace(alternative_cells=tuple((rename(name), value) for name, value in row.alternative_cells))
        elif cells := tuple(
            (rename(name), value) for name, value in row.cells if value != "" and not is_missing(value)
        ):
            alternative_cells = tuple((rename(name), value) for name, value in row.alternative_cells)
            yield Row(row.number, tuple((name, _decode_cell(name, value)) for name, value in cells), alternative_cells)


def is_missing(value: object) -> bool:
    """Python and pandas write a missing value as NaN."""
    return value is None or (isinstance(value, float) and math.isnan(value))


def _decode_cell(name: str, value: object) -> object:
    if name in CONVERSATION_COLUMNS and isinstance(value, str):
        return parse_literal(value) or value
    return value


def _list_fields(value: object) -> Fields | str:
    return tuple(list_pairs(value)) if isinstance(value, dict) else "expected a JSON object"


def _read_json_lines(file: IO[str]) -> Iterator[Row]:
    lines = iter(lambda: file.readline(MAXIMUM_CONTRACT_BYTES), "")
    for number, line in enumerate(lines, start=1):
        if len(line) == MAXIMUM_CONTRACT_BYTES and not line.endswith("\n"):
            next((part for part in lines if part.endswith("\n")), None)  # Skips the rest of the line.
            yield Row(number, SIZE_PROBLEM, exceeds_limit=True)
        elif line := line.lstrip("\N{BYTE ORDER MARK}").strip():
            try:
                yield Row(number, _list_fields(JSON_DECODER.decode(line)))
            except (ValueError, RecursionError) as error:
                yield Row(number, f"expected one JSON object per line, in UTF-8: {error}")


def _read_json_array(file: IO[str]) -> Iterator[Row]:
    """Decodes one element at a time. Unlike the streaming parsers, `json` accepts the NaN that Python writes."""
    buffer, position, number = "", 0, 1
    while True:
        position = next(ARRAY_SYNTAX.finditer(buffer, position)).end()
        try:
            value, position = JSON_DECODER.raw_decode(buffer, position)
        except json.JSONDecodeError as error:
            buffer, position = buffer[position:], 0
            length = min(max(JSON_BLOCK_LENGTH, len(buffer)), MAXIMUM_CONTRACT_BYTES - len(buffer))
            if not (block := file.read(length)):
                if not length and error.msg.startswith("Unterminated string"):
                    yield Row(number, f"{SIZE_PROBLEM}, because the rest is not read either", exceeds_limit=True)
                elif buffer:
                    yield Row(number, f"it is not JSON ({error.msg}), so the rest is not read")
                return
            buffer += block
        else:
            yield Row(number, _list_fields(value))
            number += 1
