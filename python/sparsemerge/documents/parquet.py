"""Reads the rows of a Parquet file as the values that JSON Lines would hold."""

import decimal
import itertools
import json
import re
import uuid
from collections.abc import Iterator
from typing import Any

import numpy

from sparsemerge.documents.columns import Row
from sparsemerge.documents.json_objects import JSON_DECODER
from sparsemerge.documents.sources import Source
from sparsemerge.errors import SparsemergeError

PARQUET_BATCH_ROWS = 64
ZERO_FRACTION = re.compile(r"\.0+(?!\d)")
# NumPy's units for the frequencies that pandas names otherwise. The capital letters are those before pandas 2.2.
PERIOD_UNITS: dict[str, Any] = {"min": "m", "A": "Y", "H": "h", "T": "m", "S": "s", "L": "ms", "U": "us", "N": "ns"}
WEEKDAYS = ("SUN", "MON", "TUE", "WED", "THU", "FRI", "SAT")


def read_parquet_rows(source: Source) -> Iterator[Row]:
    """Raises SparsemergeError without pyarrow."""
    try:
        import pyarrow.parquet
    except ModuleNotFoundError:
        raise SparsemergeError('Parquet needs pyarrow; run `pip install "sparsemerge[parquet]"`') from None
    with source.open_content() as file:
        # The scan forks, so it must start no threads. Nanoseconds cannot express Spark's dates after the year 2262.
        table = pyarrow.parquet.ParquetFile(
            file, buffer_size=1 << 20, pre_buffer=False, coerce_int96_timestamp_unit="us"
        )
        numbers, ranges = itertools.count(), _list_index_ranges(table.schema_arrow, table.metadata.num_rows)
        for batch in table.iter_batches(PARQUET_BATCH_ROWS, use_threads=False):
            for values in zip(*map(_convert_array, batch.columns, batch.schema), strict=True):
                index = next(numbers)
                indices = ((name, start + index * step) for name, start, step in ranges)
                yield Row(index + 1, (*indices, *zip(batch.schema.names, values, strict=True)))


def _list_index_ranges(schema: Any, row_count: int) -> list[tuple[str, int, int]]:
    """Returns the name, start and step of each named index of consecutive numbers. pandas stores no column for it.

    A filtered table keeps the metadata of an index that no longer fits its `row_count`.
    """
    items = (item for item in (schema.pandas_metadata or {}).get("index_columns", []) if isinstance(item, dict))
    return [
        (str(item["name"]), item["start"], item["step"])
        for item in items
        if item.get("name") is not None and len(range(item["start"], item["stop"], item["step"])) == row_count
    ]


def _convert_array(array: Any, field: Any = None) -> list[Any]:
    """Unlike to_pylist, it cannot fail on a time that `datetime` lacks, or on a string that is not UTF-8."""
    import pyarrow
    from pyarrow import types

    kind, metadata = array.type, (field and field.metadata) or {}
    if metadata.get(b"ARROW:extension:name") == b"pandas.period":  # Only an import of pandas registers the type.
        return _convert_periods(array, json.loads(metadata[b"ARROW:extension:metadata"])["freq"])
    if isinstance(kind, pyarrow.BaseExtensionType):
        if kind.extension_name == "arrow.uuid":
            return [value and str(uuid.UUID(bytes=value)) for value in array.storage.to_pylist()]
        if kind.extension_name == "pandas.period":
            return _convert_periods(array.storage, json.loads(kind.__arrow_ext_serialize__())["freq"])
        values = _convert_array(array.storage)
        return list(map(_parse_json, values)) if kind.extension_name == "arrow.json" else values
    if types.is_dictionary(kind):
        return _convert_array(array.dictionary_decode())
    if types.is_nested(kind):
        is_valid = array.is_valid().to_pylist()
        return [value if flag else None for value, flag in zip(_convert_nested(array), is_valid, strict=True)]
    if types.is_duration(kind):
        return [value if value is None else f"{value} {kind.unit}" for value in array.cast("int64").to_pylist()]
    if types.is_temporal(kind):
        try:
            texts, zone = array.cast("string"), ""
        except pyarrow.ArrowInvalid:  # This machine lacks its time zone, so it becomes UTC.
            texts, zone = array.cast(pyarrow.timestamp(kind.unit)).cast("string"), "Z"
        return [text and ZERO_FRACTION.sub("", text) + zone for text in texts.to_pylist()]
    if types.is_float32(kind):  # As a double, 10452.002 would become 10452.001953125.
        return [value and float(str(numpy.float32(value))) for value in array.to_pylist()]
    if types.is_decimal(kind):
        return [value if value is None else _convert_decimal(value) for value in array.to_pylist()]
    values = (array.cast("large_binary") if types.is_string(kind) or types.is_large_string(kind) else array).to_pylist()
    return [value.decode(errors="surrogateescape") if isinstance(value, bytes) else value for value in values]


def _convert_periods(array: Any, frequency: str) -> list[str | None]:
    """Returns what pandas displays for the ordinals in `array`. `frequency` is such as M, 2D or W-SUN."""
    unit, _, anchor = frequency.lstrip("0123456789").partition("-")

    def format_period(ordinal: int) -> str:
        if unit == "Q":
            return f"{1970 + ordinal // 4}Q{ordinal % 4 + 1}"
        if unit == "W":
            last_day = numpy.datetime64("1969-12-28") + 7 * ordinal + WEEKDAYS.index(anchor or "SUN")
            return f"{last_day - 6}/{last_day}"
        if unit == "B":
            return str(numpy.busday_offset(numpy.datetime64(0, "D"), ordinal))
        text = str(numpy.datetime64(ordinal, PERIOD_UNITS.get(unit, unit))).replace("T", " ")
        return ZERO_FRACTION.sub("", text) + ":00" * (unit in ("h", "H"))

    return [None if ordinal is None else format_period(ordinal) for ordinal in array.to_pylist()]


def _convert_decimal(value: decimal.Decimal) -> object:
    """Returns text if a float would lose digits."""
    number = json.loads(text := f"{value:f}")
    return number if decimal.Decimal(str(number)) == value else text


def _convert_nested(array: Any) -> list[Any]:
    """A struct has the fields of all rows, and null for those that its own row lacks."""
    from pyarrow import types

    if types.is_struct(array.type):
        names, rows = [field.name for field in array.type], zip(*map(_convert_array, array.flatten()), strict=True)
        return [{name: value for name, value in zip(names, row, strict=True) if value is not None} for row in rows]
    if types.is_map(array.type):
        key_name, item_name = array.type.key_field.name, array.type.item_field.name
        entries = [(str(entry.get(key_name)), entry.get(item_name)) for entry in _convert_array(array.values)]
        return [dict(entries[start:end]) for start, end in itertools.pairwise(array.offsets.to_pylist())]
    items = iter(_convert_array(array.flatten()))
    return [list(itertools.islice(items, len(value) if value.is_valid else 0)) for value in array]


def _parse_json(text: str | None) -> object:
    try:
        return text and JSON_DECODER.decode(text)
    except (ValueError, RecursionError):
        return text
