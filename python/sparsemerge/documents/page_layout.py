"""Orders positioned text, and removes running headers, footers and page numbers. It does not depend on a parser."""

import collections
import dataclasses
import itertools
import re
from collections.abc import Callable, Iterator
from typing import NamedTuple

NUMBER = r"(?:(?:[A-Z]{1,3} ?- ?)?\d{1,3}|[ivx]{1,5})"
DASH = "[-\N{EN DASH}\N{EM DASH}]"
BARE_PAGE_NUMBER = re.compile(rf"{NUMBER}(?: ?(?:of|/) ?\d{{1,3}})?")
LABELED_PAGE_NUMBER = re.compile(rf"{DASH} ?{NUMBER} ?{DASH}|\W*(?i:page) ?\W? ?{BARE_PAGE_NUMBER.pattern} ?[-\])]?")
FIELD_SEPARATOR = re.compile(rf" (?:[|•·]|{DASH}) (?=Page)")
MARGIN_FRACTION, MAXIMUM_RUNNING_ROWS = 0.15, 4
MINIMUM_COLUMN_WORDS = 3


class Fragment(NamedTuple):
    """Text of one line without a wide gap, and its box in points. The y axis points up."""

    text: str
    left: float
    bottom: float
    right: float
    top: float

    @property
    def height_points(self) -> float:
        return self.top - self.bottom

    def shares_column(self, other: "Fragment") -> bool:
        """Reports whether the boxes overlap horizontally."""
        return self.left < other.right and other.left < self.right

    def shares_row(self, other: "Fragment") -> bool:
        """Reports whether the boxes overlap vertically by half of the smaller height."""
        distance = abs(self.bottom + self.top - other.bottom - other.top)
        return distance <= self.top - self.bottom or distance <= other.top - other.bottom


@dataclasses.dataclass
class Page:
    """A page's box, and its fragments in drawing order, and the reasons for which some of them are doubtful."""

    bounds: Fragment
    fragments: list[Fragment]
    reasons: dict[Fragment, set[str]]

    def insert_fragment(self, fragment: Fragment) -> None:
        """Inserts `fragment` after the last one to its left, or else at the end."""
        row = ((index, other) for index, other in enumerate(self.fragments) if other.shares_row(fragment))
        indices = [index for index, other in row if other.left < fragment.left]
        self.fragments.insert(max(indices, default=len(self.fragments)) + 1, fragment)


def remove_running_lines(pages: list[Page]) -> None:
    """Removes page numbers, and the rows that recur at the same height in the margins of several pages."""
    page_rows = [_group_rows(sorted(page.fragments, key=lambda fragment: -fragment.top)) for page in pages]
    margins = []
    page_indices = collections.defaultdict(set)
    for index, (page, rows) in enumerate(zip(pages, page_rows, strict=True)):
        for outermost_first in (rows, rows[::-1]):
            margin = [(row, set(_list_patterns(row, index))) for row in _get_margin_rows(page, outermost_first)]
            margins.append((index, margin))
            for pattern in (pattern for _, patterns in margin for pattern in patterns):
                page_indices[pattern].add(index)
    removed = [set(_find_page_numbers(page, rows)) for page, rows in zip(pages, page_rows, strict=True)]
    # A row that is as frequent in the body as in a margin is a label of a repeated form.
    body_counts = collections.Counter(_merge_fragments(sorted(row)).text for rows in page_rows for row in rows)
    body_counts.subtract(_merge_fragments(sorted(row)).text for _, margin in margins for row, _ in margin)
    for index, margin in margins:
        for row, patterns in margin:
            occurrences = [page_indices[pattern] for pattern in patterns]
            minimum_count = max(2 if len(pages) <= 6 else 3, body_counts[_merge_fragments(sorted(row)).text] + 1)
            nearby = {index - 2, index - 1, index + 1, index + 2}  # Odd and even pages can have different headers.
            if any(len(indices) >= minimum_count and indices & nearby for indices in occurrences):
                removed[index].update(row)
            elif not removed[index].issuperset(row):
                break
    for page, fragments in zip(pages, removed, strict=True):
        page.fragments = [fragment for fragment in page.fragments if fragment not in fragments]


def order_lines(page: Page) -> Iterator[str]:
    """Yields lines in reading order. That is the drawing order, except where the geometry contradicts it."""
    blocks: list[tuple[Fragment, list[Fragment]]] = []
    for lines in _group_fragments(_separate_columns(page.fragments), _continues_block):
        box = _merge_fragments(lines)
        index = next((index for index, (other, _) in enumerate(blocks) if _is_read_before(box, other)), len(blocks))
        if any(_is_read_before(other, box) for other, _ in blocks[index:]):  # A footnote was drawn before both columns.
            blocks = sorted([*blocks, (box, lines)], key=lambda block: _is_read_before(box, block[0]))
        else:
            blocks.insert(index, (box, lines))
    return (line.text for _, lines in blocks for line in lines)


def _merge_fragments(fragments: list[Fragment]) -> Fragment:
    texts, lefts, bottoms, rights, tops = zip(*fragments, strict=True)
    return Fragment(" ".join(texts), min(lefts), min(bottoms), max(rights), max(tops))


def _group_fragments(fragments: list[Fragment], continues_group: Callable[..., bool]) -> list[list[Fragment]]:
    groups: list[list[Fragment]] = []
    for fragment in fragments:
        if not groups or not continues_group(groups[-1], fragment):
            groups.append([])
        groups[-1].append(fragment)
    return groups


def _group_rows(fragments: list[Fragment]) -> list[list[Fragment]]:
    return _group_fragments(fragments, lambda row, fragment: fragment.shares_row(row[0]))


def _is_separated(first: Fragment, second: Fragment) -> bool:
    """Reports whether the vertical gap or the difference in size exceeds that between the lines of a paragraph."""
    smaller, larger = sorted((first.height_points, second.height_points))
    gap = max(first.bottom - second.top, second.bottom - first.top)
    return gap > (0.7 if larger < 1.2 * smaller else 0.3) * smaller


def _get_margin_rows(page: Page, rows: list[list[Fragment]]) -> list[list[Fragment]]:
    """Returns the longest prefix of `rows` that is in a margin and separated from the body."""
    count = 0
    for index, (fragment, *_) in enumerate(rows[:MAXIMUM_RUNNING_ROWS]):
        distance = min(page.bounds.top - fragment.top, fragment.bottom - page.bounds.bottom)
        if distance > MARGIN_FRACTION * page.bounds.height_points:
            break
        if index + 1 < len(rows) and _is_separated(fragment, rows[index + 1][0]):
            count = index + 1
    return rows[:count]


def _list_patterns(row: list[Fragment], page_index: int) -> Iterator[tuple[str, int]]:
    """Yields keys that equal rows share, also if one of their numbers increases with `page_index`."""
    line = _merge_fragments(sorted(row, key=lambda fragment: fragment.left))
    texts = [line.text]
    # Each page can begin with a numbered clause, article or schedule.
    if not re.match(r"(?i)\d+\.|(article|section|clause|schedule|exhibit|annex|appendix) \d+\D*$", line.text):
        for number in re.finditer(r"\d{1,9}", line.text):
            texts.append(f"{line.text[: number.start()]}\0{int(number[0]) - page_index}{line.text[number.end() :]}")
    interval = int(line.top // 6)
    return itertools.product(texts, (interval, interval + 1))


def _has_omitted_text(fragment: Fragment) -> bool:
    """Hidden characters keep their width, and no visible one is nearly twice as wide as its line is high."""
    return fragment.right - fragment.left > 2 * len(fragment.text) * fragment.height_points


def _find_page_numbers(page: Page, rows: list[list[Fragment]]) -> Iterator[Fragment]:
    """Also finds those inside a page, where a converted document keeps the numbers of its original pages."""
    for index, (fragment, *others) in enumerate(rows):
        is_outermost = index in (0, len(rows) - 1)
        if others:
            yield from (item for item in rows[index] if is_outermost and LABELED_PAGE_NUMBER.fullmatch(item.text))
        elif LABELED_PAGE_NUMBER.fullmatch(FIELD_SEPARATOR.split(fragment.text)[-1] if is_outermost else fragment.text):
            yield fragment
        elif BARE_PAGE_NUMBER.fullmatch(fragment.text) and not _has_omitted_text(fragment):
            neighbors = rows[max(0, index - 1) : index] + rows[index + 1 : index + 2]
            offset = (fragment.left + fragment.right - page.bounds.left - page.bounds.right) / 2
            is_centered = abs(offset) < 2 * fragment.height_points
            is_detached = offset > 0 or all(_is_separated(fragment, row[0]) for row in neighbors)
            if is_centered or (is_outermost and is_detached):
                yield fragment


def _separate_columns(fragments: list[Fragment]) -> list[Fragment]:
    """Returns lines. Columns of prose that were drawn row by row follow one another, and a table keeps its rows."""
    lines: list[Fragment] = []
    finished, index = 0, 1
    while index < len(fragments):
        first, second = fragments[index - 1], fragments[index]
        is_pair = first.right < second.left and abs(first.top - second.top) < 2 * first.height_points
        if is_pair and _is_prose_line(first) and _is_prose_line(second):
            gutter = second.left - min(second.left - first.right, 6 * second.height_points) / 2
            start, end = index - 1, index + 1
            while start > finished and _continues_columns(fragments[start], fragments[start - 1], gutter, -1):
                start -= 1
            while end < len(fragments) and _continues_columns(fragments[end - 1], fragments[end], gutter, 1):
                end += 1
            # The short last line of a paragraph above the columns stays first in either case.
            left = [fragment for fragment in fragments[start:end] if fragment.left < gutter]
            right = [fragment for fragment in fragments[start:end] if fragment.left >= gutter]
            if _is_prose_column(left) and _is_prose_column(right):
                lines += map(_merge_fragments, _group_rows(fragments[finished:start]))
                lines += _separate_columns(left) + _separate_columns(right)
                finished = index = end
        index += 1
    return lines + [_merge_fragments(row) for row in _group_rows(fragments[finished:])]


def _continues_columns(previous: Fragment, fragment: Fragment, gutter: float, direction: int) -> bool:
    descent = direction * (previous.top - fragment.top) / max(fragment.height_points, 1)
    is_crossing = fragment.left < gutter and fragment.right > gutter + 3 * fragment.height_points
    return not is_crossing and -1.5 < descent < 4


def _is_prose_line(fragment: Fragment) -> bool:
    return fragment.text.count(" ") + 1 >= MINIMUM_COLUMN_WORDS


def _is_prose_column(fragments: list[Fragment]) -> bool:
    """Reports whether sentences continue from line to line, which they do not between the cells of a table."""
    lines = [_merge_fragments(row) for row in _group_rows(fragments)]
    pairs = list(itertools.pairwise(lines))
    continued_count = sum(_is_prose_line(first) and second.text[0].islower() for first, second in pairs)
    return continued_count >= max(1, len(pairs) / 4)


def _continues_block(block: list[Fragment], line: Fragment) -> bool:
    return line.shares_column(block[-1]) and 0 < block[-1].top - line.top < 1.9 * line.height_points


def _is_read_before(first: Fragment, second: Fragment) -> bool:
    if first.shares_column(second):
        return first.bottom > second.top - 3 and first.top > second.top
    return first.left < second.left and first.shares_row(second)
