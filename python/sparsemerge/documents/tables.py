"""Streams the rows of JSON Lines, JSON, CSV and Parquet files."""

import contextlib
import csv
import gzip
import io
import itertools
import json
import lzma
import re
import urllib.parse
from collections.abc import Callable, Iterable, Iterator
from typing import IO, Any

from sparsemerge.documents.decoding import detect_encoding
from sparsemerge.documents.extraction import Fields, Problem
from sparsemerge.documents.sources import MAXIMUM_CONTRACT_BYTES, Source
from sparsemerge.errors import SparsemergeError

JSON_LINES_SUFFIXES = (".jsonl", ".ndjson", ".jsonl.gz", ".jsonl.xz")
# These often hold other data than contracts, so they need an approval.
TABLE_SUFFIXES = (".json", ".csv", ".tsv", ".parquet")
ENCODING_PREFIX_BYTES = 128 << 10
CSV_DELIMITERS = ",;\t|"
# One of this many first rows must name the columns. A spreadsheet can have a title, and JSON can omit a field.
MAXIMUM_TITLE_ROWS = 10
JSON_BLOCK_LENGTH = 1 << 20
ARRAY_SYNTAX = re.compile(r"[\s,\[\]\N{BYTE ORDER MARK}]*")
PARQUET_BATCH_ROWS = 64
TEXT_COLUMN = re.compile(r"([\w .-]*[ _.-]|contract|document|full|)(text|content|body)")
CONVERSATION_COLUMNS = {"messages", "conversations", "conversation"}
COLUMN_PAIRS = ({"prompt", "completion"}, {"instruction", "output"})
EXPECTED_COLUMNS = 'it needs a column "text", "messages", or both "prompt" and "completion"'

# The number of a line or row, and its fields or the reason why it has none.
Row = tuple[int, Fields | str]


def iterate_rows(source: Source) -> Iterator[Row | Problem]:
    """The columns of a table get the names that JSON Lines has. Without those, there is only a Problem."""
    if source.has_suffix(".parquet"):
        yield from _rename_columns(source, _read_parquet(source))
        return
    with _open_bytes(source) as file:
        prefix = file.read(ENCODING_PREFIX_BYTES)
        if prefix[-1:] >= b"\x80":  # The only character that is not ASCII may be incomplete.
            prefix += file.read(4)
    encoding, omissions = detect_encoding(prefix)
    yield from (source.create_problem(kind, detail) for kind, detail in omissions.items())
    text_prefix = prefix.decode(encoding, "ignore").lstrip("\N{BYTE ORDER MARK}")
    with _open_bytes(source) as file:
        text_file = io.TextIOWrapper(file, encoding, "surrogateescape")
        if source.has_suffix(*JSON_LINES_SUFFIXES):
            yield from _read_json_lines(text_file)
        elif source.has_suffix(".json"):  # Hugging Face's datasets write JSON Lines with this suffix.
            is_array = text_prefix.lstrip().startswith("[")
            yield from _rename_columns(source, (_read_json_array if is_array else _read_json_lines)(text_file))
        else:
            yield from _rename_columns(source, _read_csv(text_file, text_prefix))


@contextlib.contextmanager
def _open_bytes(source: Source) -> Iterator[Any]:
    with source.open_content() as file:
        if source.has_suffix(".gz", ".xz"):
            with gzip.open(file) if source.has_suffix(".gz") else lzma.open(file) as expanded_file:
                yield expanded_file
        else:
            yield file


def _create_renamer(names: Iterable[str]) -> Callable[[str], str] | None:
    """Returns None unless it is evident which of the columns `names` are trained on."""
    keys = [name.strip().lower() for name in names]
    if "text" in keys or CONVERSATION_COLUMNS.intersection(keys) or any(pair <= set(keys) for pair in COLUMN_PAIRS):
        return (lambda name: name.strip().lower()) if keys.count("text") < 2 else None
    if len(text_keys := list(filter(TEXT_COLUMN.fullmatch, keys))) != 1:
        return None
    return lambda name: "text" if (key := name.strip().lower()) in text_keys else key


def _rename_columns(source: Source, rows: Iterator[Row]) -> Iterator[Row | Problem]:
    """An empty cell is no field."""
    first_rows = list(itertools.islice(rows, MAXIMUM_TITLE_ROWS))
    renamers = (_create_renamer(name for name, _ in fields) for _, fields in first_rows if not isinstance(fields, str))
    if not (rename := next(filter(None, renamers), None)):
        yield from [source.create_problem("unsupported", EXPECTED_COLUMNS)] if first_rows else []
        return
    for number, fields in itertools.chain(first_rows, rows):
        if isinstance(fields, str):
            yield number, fields
        elif fields := tuple((rename(name), value) for name, value in fields if value not in (None, "")):
            yield number, tuple((name, _decode_cell(name, value)) for name, value in fields)


def _decode_cell(name: str, value: object) -> object:
    with contextlib.suppress(ValueError):
        if name in CONVERSATION_COLUMNS and isinstance(value, str):
            return json.loads(value)
    return value


def _list_fields(value: object) -> Fields | str:
    return tuple(value.items()) if isinstance(value, dict) else "expected a JSON object"


def _read_json_lines(file: IO[str]) -> Iterator[Row]:
    for number, line in enumerate(iter(lambda: file.readline(MAXIMUM_CONTRACT_BYTES), ""), start=1):
        if line := line.lstrip("\N{BYTE ORDER MARK}").strip():
            try:
                yield number, _list_fields(json.loads(line))
            except (ValueError, RecursionError) as error:
                yield number, f"expected one JSON object per line, in UTF-8: {error}"


def _read_json_array(file: IO[str]) -> Iterator[Row]:
    """Decodes one element at a time. Unlike the streaming parsers, `json` accepts the NaN that Python writes."""
    decoder, buffer, position, number = json.JSONDecoder(), "", 0, 1
    while True:
        position = next(ARRAY_SYNTAX.finditer(buffer, position)).end()
        try:
            value, position = decoder.raw_decode(buffer, position)
        except json.JSONDecodeError as error:
            buffer, position = buffer[position:], 0
            if len(buffer) > MAXIMUM_CONTRACT_BYTES or not (block := file.read(max(JSON_BLOCK_LENGTH, len(buffer)))):
                yield from [(number, f"it is not JSON ({error.msg}), so the rest is not read")] if buffer else []
                return
            buffer += block
        else:
            yield number, _list_fields(value)
            number += 1


def _read_csv(file: IO[str], prefix: str) -> Iterator[Row]:
    """The header is the widest of the first rows that names a trained column. It shows the delimiter."""
    csv.field_size_limit(MAXIMUM_CONTRACT_BYTES)
    candidates = [
        (len(names), -index, delimiter == ",", delimiter)
        for delimiter in CSV_DELIMITERS
        for index, row in enumerate(
            itertools.islice(_parse_csv(io.StringIO(prefix, None), delimiter), MAXIMUM_TITLE_ROWS)
        )
        if _create_renamer(names := [cell for cell in row if cell.strip()])
    ]
    if not candidates:
        yield from [(1, EXPECTED_COLUMNS)] if prefix.strip() else []
        return
    _, negated_index, _, delimiter = max(candidates)
    rows = itertools.islice(enumerate(_parse_csv(file, delimiter, is_strict=True), start=1), -negated_index, None)
    number, header = next(rows)
    yield number, tuple((name, "") for name in header)
    try:
        for number, row in rows:
            if len(row) >= len(header) and not any(row[len(header) :]):
                yield from [(number, tuple(zip(header, row, strict=False)))] if row != header else []
            elif any(map(str.strip, row)):  # In a misaligned row, an exclusion could miss its field.
                yield number, f"it has {len(row)} cells, but the header has {len(header)}; put its text in quotes"
    except csv.Error as error:
        yield number + 1, f"it is not CSV ({error}), so the rest is not read"


def _parse_csv(file: IO[str], delimiter: str, is_strict: bool = False) -> Iterator[list[str]]:
    lines = (line.lstrip("\N{BYTE ORDER MARK}") for line in file)
    return csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=is_strict)


def _read_parquet(source: Source) -> Iterator[Row]:
    try:
        import pyarrow.parquet
    except ModuleNotFoundError:
        raise SparsemergeError('Parquet needs pyarrow; run `pip install "sparsemerge[parquet]"`') from None
    # A partitioned data set has some columns only in the names of its directories.
    pairs = re.findall(r"([^/=]+)=([^/]*)/", source.location)
    partitions = tuple((name, urllib.parse.unquote(value)) for name, value in pairs)
    with source.open_content() as file:
        # The scan forks, so it must start no threads.
        table = pyarrow.parquet.ParquetFile(file, buffer_size=1 << 20, pre_buffer=False)
        batches = table.iter_batches(PARQUET_BATCH_ROWS, use_threads=False)
        yield from enumerate(((*partitions, *row.items()) for batch in batches for row in batch.to_pylist()), start=1)
