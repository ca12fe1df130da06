"""Reads CSV and TSV files. The header, the delimiter and the quoting follow from the file, or it is refused."""

import collections
import contextlib
import csv
import dataclasses
import io
import itertools
import re
from collections.abc import Callable, Iterable, Iterator
from typing import IO, Any

from sparsemerge.documents.columns import (
    EXPECTED_COLUMNS,
    MAXIMUM_TITLE_ROWS,
    TRAINED_FIELDS,
    Row,
    create_renamer,
    has_standard_names,
)
from sparsemerge.documents.extraction import Fields, Problem
from sparsemerge.documents.sources import MAXIMUM_CONTRACT_BYTES, Source

CSV_DELIMITERS = ",;\t|"
# Prose has no such character, so a file with one of these delimiters often has no quoting.
UNQUOTED_DELIMITERS = "\t|"
HEADER_PREFIX_LENGTH, SAMPLE_ROW_COUNT = 1 << 20, 20
MAXIMUM_NAME_LENGTH = 64
COLUMN_NAME = re.compile(rf"(?=.*[^\W\d_]).{{1,{MAXIMUM_NAME_LENGTH}}}", re.DOTALL)
STANDARD_QUOTING: dict[str, Any] = {}
NO_QUOTING: dict[str, Any] = {"quoting": csv.QUOTE_NONE, "skipinitialspace": False}
# Spark writes \" for a quotation mark. Unlike with the escapechar of `csv`, other characters keep their backslash.
SPARK_QUOTING: dict[str, Any] = {"doublequote": False}
SPARK_ESCAPE = re.compile(r'\\(?:(")|(\\))')
# In the order of precedence.
QUOTINGS = (STANDARD_QUOTING, SPARK_QUOTING, NO_QUOTING, NO_QUOTING | {"escapechar": "\\"})

TextOpener = Callable[[], contextlib.AbstractContextManager[IO[str]]]


@dataclasses.dataclass(frozen=True)
class _Header:
    """A row that names a trained column. It follows `row_index` rows, and ends after `line_count` lines.

    Each of `alternative_rows` could be the header too, so exclusions also match the fields under those names.
    """

    cells: list[str]
    delimiter: str
    row_index: int
    line_count: int
    next_rows: list[list[str]]
    alternative_rows: list[list[str]]

    @property
    def names(self) -> list[str]:
        return _list_filled_cells(self.cells)

    @property
    def is_standard(self) -> bool:
        return has_standard_names(self.names)

    @property
    def has_only_names(self) -> bool:
        return all(map(COLUMN_NAME.fullmatch, self.names))

    @property
    def trained_indices(self) -> list[int]:
        rename = create_renamer(self.cells) or str
        return [index for index, cell in enumerate(self.cells) if rename(cell) in TRAINED_FIELDS]

    @property
    def precedes_prose(self) -> bool:
        """Whether it differs from the data rows: a trained column has a name of one word, and mostly long values."""
        indices = [index for index in self.trained_indices if len(self.cells[index].split()) == 1]
        rows = list(itertools.takewhile(lambda row: not _is_appended_header(row, self.cells), self.next_rows))
        count = sum(_has_prose([row[index] for index in indices]) for row in rows if self.has_width(row))
        return self.has_only_names and 2 * count > len(rows)

    @property
    def is_aligned(self) -> bool:
        """Whether most of `next_rows` have its width."""
        return 2 * sum(self.has_width(row) for row in self.next_rows) > len(self.next_rows)

    def has_width(self, row: list[str]) -> bool:
        """Further cells may be empty, unless there is one column: its text could end with the delimiter."""
        further_cells = row[len(self.cells) :]
        return len(row) >= len(self.cells) and not (any(further_cells) if self.cells[1:] else further_cells)


def read_delimited_rows(source: Source, open_text: TextOpener) -> Iterator[Row | Problem]:
    """Reads the file once to determine its quoting, and again for its rows."""
    csv.field_size_limit(MAXIMUM_CONTRACT_BYTES)
    with open_text() as file:
        prefix = file.read(HEADER_PREFIX_LENGTH)
    if not (header := _find_header(prefix)):
        detail = f"{EXPECTED_COLUMNS}, in a header that only titles precede"
        yield from [source.create_problem("unsupported", detail)] if prefix.strip() else []
        return
    dialect = _find_dialect(open_text, header, source.has_suffix(".tsv"))
    # A quoted cell of several lines can also be several rows without quoting.
    is_ambiguous = (
        not dialect.keys() & {"quoting", "doublequote"}
        and len(header.cells) > 1
        and '"' not in "".join(itertools.islice(io.StringIO(prefix), header.line_count))
        and _fits_dialect(open_text, header, dialect | NO_QUOTING)
    )
    names, number = header.cells, header.row_index + 1
    yield Row(number, tuple((name, "") for name in names))
    # After a misaligned line, a row can be the rest of a text with unquoted line breaks. It gets that text's fields.
    previous_cells: Fields = ()
    continued_cells: Fields = ()
    field_indices = sorted(set(range(len(names))) - set(header.trained_indices))
    aliases = [(row[index], index) for row in header.alternative_rows for index in field_indices if index < len(row)]
    try:
        for row, lines in _iterate_rows(open_text, header, dialect):
            number += 1
            if not header.has_width(row):  # In a misaligned row, an exclusion could miss its field.
                detail = f"it has {len(row)} cells, but the header has {len(names)}; put its text in quotes"
                if _list_filled_cells(row):
                    yield Row(number, detail, tuple(zip(names, row, strict=False)))
                    is_continuation = len(row) < len(names) and previous_cells
                    previous_cells = previous_cells if is_continuation else tuple(zip(names, row, strict=False))
                    continued_cells = previous_cells
                continue
            if _is_appended_header(row, names):
                names, aliases = _align_names(header, row)
                continue
            cells, line_cells = tuple(zip(names, row, strict=False)), list[Fields]()
            if is_ambiguous or header.delimiter != ",":
                line_cells = _split_lines(header, names, lines)
            if is_ambiguous and line_cells and header.delimiter != ",":  # With commas, quoting is the standard.
                detail = f"its {len(lines)} lines are read as one quoted row, but may be one row each"
                yield Problem(
                    f"{source.location}:{number}", "possibly garbled", f"{detail}; save it as CSV with commas"
                )
            alias_cells = ((name, row[index]) for name, index in aliases if row[index])
            yield Row(number, cells, tuple(itertools.chain(continued_cells, alias_cells, *line_cells)))
            previous_cells, continued_cells = cells, ()
    except csv.Error as error:
        yield Row(number + 1, f"it is not CSV ({error}), so the rest is not read")


def _is_appended_header(row: list[str], names: list[str]) -> bool:
    """Reports whether `row` names a trained column and shares most names with `names`, in any order and letter case."""
    if max(map(len, row)) > max(MAXIMUM_NAME_LENGTH, *map(len, names)):
        return False
    if not create_renamer(row):
        return False
    keys, row_keys = (_list_keys(cells) for cells in (names, row))
    return 2 * len(keys & row_keys) > max(len(keys), len(row_keys))


def _align_names(header: _Header, row: list[str]) -> tuple[list[str], list[tuple[str, int]]]:
    """Returns the names below the appended header `row`, and the further names of its columns with their indices.

    Its text gets the name in `header`. Any new column may be one that `header` has under another name.
    """
    rename_first, rename = (create_renamer(cells) or str for cells in (header.cells, row))
    first_names, keys = {rename_first(name): name for name in header.cells}, list(map(rename, row))
    names = [first_names.get(key, name) if key == "text" else name for key, name in zip(keys, row, strict=True)]
    missing_names = [name for key, name in first_names.items() if key not in keys and key not in TRAINED_FIELDS]
    new_indices = [index for index, key in enumerate(keys) if key not in first_names and key not in TRAINED_FIELDS]
    return names, list(itertools.product(missing_names, new_indices))


def _list_keys(row: list[str]) -> set[str]:
    """In a table of one column, a text that ends with "content" must not resemble the name "text"."""
    names = [cell.strip().lower() for cell in _list_filled_cells(row)]
    rename = create_renamer(names) if names[1:] else None
    return set(map(rename or str, names))


def _split_lines(header: _Header, names: list[str], lines: list[str]) -> list[Fields]:
    """Returns the cells of the `lines` of one row, that would be rows of their own without quoting.

    If prose has the delimiter, most lines must be such rows.
    """
    if len(lines) < 2 or len(names) < 2:
        return []
    rows = [line.rstrip("\n").split(header.delimiter) for line in lines if line.strip()]
    aligned_rows = [tuple(zip(names, row, strict=False)) for row in rows if header.has_width(row)]
    return aligned_rows if header.delimiter in UNQUOTED_DELIMITERS or 2 * len(aligned_rows) > len(rows) else []


def _find_header(prefix: str) -> _Header | None:
    """Returns the first row that names a trained column, unless that is a title above a later one."""
    candidates = [header for delimiter in CSV_DELIMITERS for header in _list_headers(prefix, delimiter)]
    candidates.sort(key=lambda header: (header.line_count, -len(header.names), -len(header.cells)))
    for header in candidates:
        later = [
            item for item in candidates if item.line_count > header.line_count and item.names[1:] and item.next_rows
        ]
        rivals = [item for item in later if item.is_standard and item.delimiter == header.delimiter]
        if header.is_standard:
            is_title = not header.names[1:] and any(item.is_standard for item in later)
        elif header.names[1:]:
            is_title = bool(later) and not header.is_aligned
            is_title |= not any(map(_has_prose, header.next_rows[:1])) and any(
                item.precedes_prose or not header.has_only_names or len(item.names) > len(header.cells)
                for item in rivals
            )
        else:
            siblings = [item for item in candidates if item.line_count == header.line_count]
            is_title = bool(later) or any(map(_precedes_wider_table, siblings))
        if not is_title:
            rows = [item.cells for item in rivals if item.has_only_names]
            return dataclasses.replace(header, alternative_rows=header.alternative_rows + rows)
    return None


def _precedes_wider_table(header: _Header) -> bool:
    """A table can have further titles and a footer, of other widths. Then it must begin with names."""
    widths = collections.Counter(map(len, header.next_rows))
    rows = [row for row in header.next_rows if 2 * widths[len(row)] > len(header.next_rows)]
    is_wider = any(_count_used_columns(row) > _count_used_columns(header.cells) for row in rows)
    return (
        len(rows) > 1
        and is_wider
        and (len(widths) == 1 or all(map(COLUMN_NAME.fullmatch, _list_filled_cells(rows[0]))))
    )


def _list_headers(prefix: str, delimiter: str) -> Iterator[_Header]:
    reader = csv.reader(_remove_marks(io.StringIO(prefix)), delimiter=delimiter, skipinitialspace=True)
    items = [(row, reader.line_num) for row in itertools.islice(reader, MAXIMUM_TITLE_ROWS + SAMPLE_ROW_COUNT)]
    rows = [row for row, _ in items]
    if len(prefix) == HEADER_PREFIX_LENGTH and not next(reader, None):
        rows.pop()  # It is incomplete.
    for index, (row, line_count) in enumerate(items[:MAXIMUM_TITLE_ROWS]):
        if create_renamer(_list_filled_cells(row)):
            next_rows = list(filter(_list_filled_cells, rows[index + 1 :]))
            full_rows = [item for item in rows[:index] if _count_used_columns(item) >= max(2, _count_used_columns(row))]
            header = _Header(row, delimiter, index, line_count, next_rows, full_rows)
            yield from [header] if _follows_titles(header, rows[:index]) else []


def _follows_titles(header: _Header, previous_rows: list[list[str]]) -> bool:
    """Reports whether `header` cannot be a data row of a table that begins in `previous_rows`."""
    if not any(map(_list_filled_cells, previous_rows)):
        return True
    if header.names[1:] and header.precedes_prose and not any(map(_has_prose, header.alternative_rows)):
        return True
    if header.is_standard:
        # The header of pandas begins with an empty cell.
        adjacent_rows = itertools.takewhile(_list_filled_cells, reversed(previous_rows))
        counts = (len(_list_filled_cells(row[1:])) + 1 for row in adjacent_rows)
        has_full_row = any(count >= max(2, len(header.names)) for count in counts)
        return not has_full_row and (header.is_aligned or not header.next_rows)
    width = _count_used_columns(header.cells)
    has_full_row = any(_list_filled_cells(row)[1:] and _count_used_columns(row) >= width for row in previous_rows)
    # In a table of one column, a title cannot be told from the header unless an empty row follows it.
    is_separate = bool(header.names[1:]) or not _list_filled_cells(previous_rows[-1])
    return not has_full_row and header.has_only_names and is_separate and header.is_aligned


def _find_dialect(open_text: TextOpener, header: _Header, is_tsv: bool) -> dict[str, Any]:
    """Returns the first dialect in which the whole file is valid. Without one, the standard dialect reports errors."""
    # The header of one column shows no delimiter. A leading space is part of a completion.
    delimiters = header.delimiter if header.cells[1:] else "\t" * is_tsv + CSV_DELIMITERS
    keeps_spaces = "completion" in (name.strip().lower() for name in header.names)
    dialects = [
        {"delimiter": delimiter, "skipinitialspace": skips_spaces} | quoting
        for quoting in QUOTINGS
        for delimiter in delimiters
        for skips_spaces in ([False, True] if keeps_spaces else [True])
    ]
    for dialect in dialects:
        try:
            if _check_widths(open_text, header, dialect):
                return dialect
        except csv.Error as error:
            # Without quoting, the lines of a truncated cell would become rows that lack its fields.
            if str(error) == "unexpected end of data" or "field limit" in str(error):
                return dialect
    return dialects[0]


def _fits_dialect(open_text: TextOpener, header: _Header, dialect: dict[str, Any]) -> bool:
    with contextlib.suppress(csv.Error):
        return _check_widths(open_text, header, dialect)
    return False


def _check_widths(open_text: TextOpener, header: _Header, dialect: dict[str, Any]) -> bool:
    """Reports whether all rows have the width of `header`. Raises csv.Error for invalid quoting."""
    with open_text() as file:
        rows, width = _create_reader(_iterate_lines(file, header), dialect), len(header.cells)
        return all(len(row) == width or header.has_width(row) or not _list_filled_cells(row) for row in rows)


def _iterate_rows(
    open_text: TextOpener, header: _Header, dialect: dict[str, Any]
) -> Iterator[tuple[list[str], list[str]]]:
    """Yields the cells and the lines of each row below `header`."""
    with open_text() as file:
        lines, copies = itertools.tee(_iterate_lines(file, header))
        reader, line_count = _create_reader(lines, dialect), 0
        for row in reader:
            yield row, list(itertools.islice(copies, reader.line_num - line_count))
            line_count = reader.line_num


def _iterate_lines(file: IO[str], header: _Header) -> Iterator[str]:
    return itertools.islice(_remove_marks(file), header.line_count, None)


def _create_reader(lines: Iterator[str], dialect: dict[str, Any]) -> Any:
    texts = lines if dialect.get("doublequote", True) else (SPARK_ESCAPE.sub(r"\1\1\2", line) for line in lines)
    options: dict[str, Any] = {**dialect, "doublequote": True}
    return csv.reader(texts, strict=True, **options)


def _remove_marks(lines: Iterable[str]) -> Iterator[str]:
    """Each of several concatenated files can begin with a byte order mark."""
    return map(str.lstrip, lines, itertools.repeat("\N{BYTE ORDER MARK}"))


def _has_prose(row: list[str]) -> bool:
    return any(len(cell) > MAXIMUM_NAME_LENGTH for cell in row)


def _list_filled_cells(row: list[str]) -> list[str]:
    return [cell for cell in row if cell.strip()]


def _count_used_columns(row: list[str]) -> int:
    return max((index + 1 for index, cell in enumerate(row) if cell.strip()), default=0)
