"""Finds the spaces and line breaks that PDFium generates inside words, mostly because of expanded character spacing."""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

import numpy
from numpy import ndarray
from pypdfium2 import raw

from sparsemerge.documents.pdf_objects import PageText, call_for_each, rotate_boxes

# In points. The glyphs of a word with normal spacing are closer.
MINIMUM_SPACING_POINTS = 0.15
# The remaining widths are in units of the font size. A gap between words exceeds the spacing by more than kerning does.
MAXIMUM_KERNING, SPACING_TOLERANCE = 0.12, 0.02
# The cells of a table can be MINIMUM_CELL_GAP apart, and rarely MINIMUM_REPORTED_SPACING.
MINIMUM_REPORTED_SPACING, MINIMUM_CELL_GAP, MAXIMUM_SPACING = 0.48, 0.75, 2
# This many equal gaps between letters show a spacing, which then also applies to the shorter runs of their page.
MINIMUM_GAP_COUNT = 4


class CharacterSpacing(NamedTuple):
    """`widths` has the spacing of each character of a page in points. The sets have indices of generated spaces.

    Those of `inner_spaces` are removed. Those of `ambiguous_spaces` are reported, whether or not they are removed.
    """

    widths: ndarray
    inner_spaces: set[int]
    ambiguous_spaces: set[int]


class _Run(NamedTuple):
    """Glyphs without a normally spaced word. `gaps` has the indices of each two that are at most `spacing` apart."""

    gaps: list[tuple[int, int]]
    font_size: float
    spacing: float
    letter_gap_count: int


def measure_character_spacing(text: PageText) -> CharacterSpacing:
    """Equally spaced glyphs can also be a list, a formula or a table row, so only letters show a spacing."""
    result = CharacterSpacing(numpy.zeros(len(text.text)), _find_inner_line_breaks(text), set())
    runs = [run for glyphs in _list_spaced_glyphs(text) if (run := _measure_run(text, glyphs))]
    spacings = {round(run.spacing, 3) for run in runs if run.letter_gap_count >= MINIMUM_GAP_COUNT}
    # A producer that draws its spaces would also have drawn them between single letters.
    has_drawn_spaces = bool(runs) and _select_drawn_characters(text, (text.codes == ord(" ")).nonzero()[0]).any()
    for run in runs:
        is_suspicious = len(run.gaps) > 2 or (has_drawn_spaces and run.spacing < MINIMUM_CELL_GAP)
        is_word = run.letter_gap_count and any(abs(run.spacing - item) < SPACING_TOLERANCE for item in spacings)
        for first, second in run.gaps:
            if is_joined := is_word and run.spacing < MINIMUM_CELL_GAP:
                result.widths[first : second + 1] = run.spacing * run.font_size
                result.inner_spaces.update(range(first + 1, second))
            is_ambiguous = run.spacing > MINIMUM_REPORTED_SPACING if is_joined else is_suspicious
            if is_ambiguous and (text.text[first] + text.text[second]).isalnum():
                result.ambiguous_spaces.update(range(first + 1, second))
    return result


def _select_drawn_characters(text: PageText, indices: ndarray) -> ndarray:
    """Returns, for each of `indices`, whether the page has that character and PDFium has not generated it."""
    return numpy.array(call_for_each(raw.FPDFText_IsGenerated, *text.create_arguments(indices))) == 0


def _compute_gaps(text: PageText, first_indices: ndarray, second_indices: ndarray) -> ndarray:
    """Returns horizontal distances in points, in either writing direction. They are NaN inside a ligature."""
    first, second = (
        rotate_boxes(text.read_line_boxes(item), text.direction) for item in (first_indices, second_indices)
    )
    gaps = numpy.maximum(second[:, 0] - first[:, 2], first[:, 0] - second[:, 2])
    return numpy.where(first[:, 0] == second[:, 0], numpy.nan, gaps)


def _list_spaced_glyphs(text: PageText) -> Iterator[slice]:
    """Yields the slice of `text.glyph_indices` for each part of a line that has no word with normal spacing."""
    is_normal = text.ends > text.starts
    starts, ends = text.starts[is_normal], text.ends[is_normal]
    gaps = numpy.fmax(_compute_gaps(text, starts, starts + 1), _compute_gaps(text, ends - 1, ends))
    is_normal[text.ends > text.starts] = gaps < MINIMUM_SPACING_POINTS
    lengths = text.ends - text.starts + 1  # Kerning can close the gap of a pair between single glyphs.
    is_normal[1:-1] &= (lengths[:-2] > 1) | (lengths[1:-1] > 2) | (lengths[2:] > 1)
    keys = (is_normal.cumsum() + text.line_indices[text.starts]).tolist()
    for _, group in itertools.groupby((~is_normal).nonzero()[0].tolist(), keys.__getitem__):
        words = list(group)
        start, end = text.glyph_indices.searchsorted([text.starts[words[0]], text.ends[words[-1]]])
        if start < end:
            yield slice(start, end + 1)


def _measure_run(text: PageText, glyphs: slice) -> _Run | None:
    """Most gaps of a run are inside its words, so their median is the spacing. A drawn space always ends a word."""
    firsts, seconds = text.glyph_indices[glyphs][:-1], text.glyph_indices[glyphs][1:]
    is_drawn = _select_drawn_characters(text, seconds - 1)
    firsts, seconds = (indices[(seconds == firsts + 1) | ~is_drawn] for indices in (firsts, seconds))
    if not len(firsts) or not (font_size := float(numpy.median(text.font_metrics[1][glyphs]))) > 0:
        return None
    widths = numpy.nan_to_num(_compute_gaps(text, firsts, seconds)) / font_size
    if not MINIMUM_SPACING_POINTS / font_size < (spacing := numpy.sort(widths)[len(widths) // 2]) < MAXIMUM_SPACING:
        return None
    gaps = numpy.stack([firsts, seconds], axis=1)
    equal_gaps = gaps[abs(widths - spacing) < SPACING_TOLERANCE]
    letter_gap_count = sum((text.text[first] + text.text[second]).isalpha() for first, second in equal_gaps)
    outer = text.glyph_indices.take([glyphs.start - 1, glyphs.start, glyphs.stop - 1, glyphs.stop], mode="clip")
    outer_widths = _compute_gaps(text, outer[::2], outer[1::2]) / font_size
    if letter_gap_count < MINIMUM_GAP_COUNT and (abs(outer_widths - spacing) < SPACING_TOLERANCE).any():
        return None  # It is the width of a space, as in "a U S citizen".
    return _Run(gaps[widths < spacing + MAXIMUM_KERNING].tolist(), font_size, spacing, letter_gap_count)


def _find_inner_line_breaks(text: PageText) -> set[int]:
    """Returns the indices of each CR and LF between adjacent glyphs of one word.

    PDFium can assume vertical writing on a sparse page, and then starts a line at each text object with one glyph.
    """
    first, second = (rotate_boxes(boxes, text.direction) for boxes in (text.end_boxes[:-1], text.start_boxes[1:]))
    indices, gaps = text.ends[:-1] + 1, second[:, 0] - first[:, 2]
    is_inner = (text.codes[indices] == ord("\r")) & (text.starts[1:] == indices + 2)
    is_inner &= (first[:, 1::2] == second[:, 1::2]).all(axis=1)
    is_inner &= (-MAXIMUM_KERNING * (first[:, 3] - first[:, 1]) < gaps) & (gaps < MINIMUM_SPACING_POINTS)
    return {index + offset for index in indices[is_inner].tolist() for offset in (0, 1)}
