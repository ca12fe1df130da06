"""Finds the words of a PDF page that have expanded character spacing. PDFium can put spaces between their letters.

It also drops a drawn space that follows such a generated one, so only the widths of the gaps show where a word ends.
"""

import ctypes
import itertools
import statistics
from collections.abc import Iterator
from typing import NamedTuple

import numpy
from numpy import ndarray
from pypdfium2 import raw

from sparsemerge.documents.pdf_objects import PageText, call_for_each, create_handles, read_for_each, rotate_boxes

# In points. The glyphs of a word with normal spacing are closer.
MINIMUM_SPACING_POINTS = 0.15
# The remaining widths are in units of the font size. A space adds at least MINIMUM_SPACE_WIDTH to a gap.
MINIMUM_SPACE_WIDTH, MAXIMUM_KERNING, SPACING_TOLERANCE = 0.18, 0.12, 0.02
# The cells of a table or the elements of a matrix can be MINIMUM_CELL_GAP apart, and rarely MINIMUM_REPORTED_SPACING.
MINIMUM_REPORTED_SPACING, MINIMUM_CELL_GAP, MAXIMUM_SPACING = 0.48, 0.75, 2
# The number of gaps on each side from which the spacing at a gap is estimated.
CONTEXT_LENGTH = 6
# The number of equal gaps between letters or digits that make a word a candidate, below and above MINIMUM_CELL_GAP.
MINIMUM_GAP_COUNT, MINIMUM_WIDE_GAP_COUNT = 2, 4


class CharacterSpacing(NamedTuple):
    """`widths` has the spacing of each character of a page in points. The sets have indices of generated spaces.

    Those of `inner_spaces` are removed. Those of `ambiguous_spaces` are reported, whether or not they are removed.
    """

    widths: ndarray
    inner_spaces: set[int]
    ambiguous_spaces: set[int]


class GlyphGap(NamedTuple):
    """The distance between two characters in units of `font_size`. It is infinite if a space is drawn between them."""

    first_index: int
    second_index: int
    font_size: float
    width: float


class SpacedWord(NamedTuple):
    """Glyphs with similar gaps. The counts are those of the gaps that equal `spacing`, in units of `font_size`."""

    span: slice
    space_indices: list[int]
    font_size: float
    spacing: float
    letter_gap_count: int
    alphanumeric_gap_count: int


def measure_character_spacing(text: PageText) -> CharacterSpacing:
    """Decides for equally spaced glyphs whether they are a word. They can also be a list, a formula or a table row."""
    result = CharacterSpacing(numpy.zeros(len(text.text)), _find_inner_line_breaks(text), set())
    if not (runs := [gaps for indices in _list_spaced_runs(text) if (gaps := _measure_gaps(text, indices))]):
        return result
    page_widths = numpy.sort([gap.width for gaps in runs for gap in gaps])
    run_words = [list(_split_words(text.text, gaps, page_widths)) for gaps in runs]
    (spaces,) = (text.codes == ord(" ")).nonzero()
    # A producer that draws its spaces would also have drawn them between single letters.
    has_drawn_spaces = _select_drawn_characters(text, spaces).any()
    confirmed_spacings: list[float] = []
    for words in run_words:
        spacings = sorted(word.spacing for word in words if word.letter_gap_count >= MINIMUM_GAP_COUNT)
        # A few cells of a table row often have equal gaps by chance.
        is_long = any(word.letter_gap_count >= MINIMUM_WIDE_GAP_COUNT for word in words)
        limit = MAXIMUM_SPACING if has_drawn_spaces and is_long else MINIMUM_SPACE_WIDTH
        confirmed_spacings += (spacing for spacing in spacings if spacing < limit)
        # A wider gap between two groups of letters with the same spacing shows that the groups are words.
        confirmed_spacings += (low for low, high in itertools.pairwise(spacings) if high - low < SPACING_TOLERANCE)
    confirmed_spacings = list({round(spacing, 3) for spacing in confirmed_spacings})
    letter_font_sizes = {round(word.font_size, 1) for words in run_words for word in words if word.letter_gap_count}
    for word in itertools.chain.from_iterable(run_words):
        is_narrow = word.spacing < MINIMUM_CELL_GAP
        is_confirmed = any(abs(word.spacing - spacing) < SPACING_TOLERANCE for spacing in confirmed_spacings)
        # A table row of digits can have the spacing of a heading.
        is_confirmed &= round(word.font_size, 1) in letter_font_sizes
        is_confirmed = is_confirmed and not (word.space_indices and _has_equal_outer_gaps(text, word))
        minimum_count = MINIMUM_GAP_COUNT if is_narrow else MINIMUM_WIDE_GAP_COUNT
        if is_narrow and has_drawn_spaces:
            minimum_count = 1
        if is_confirmed and is_narrow:
            result.widths[word.span] = word.spacing * word.font_size
            result.inner_spaces.update(word.space_indices)
        if word.spacing > MINIMUM_REPORTED_SPACING if is_confirmed else word.alphanumeric_gap_count >= minimum_count:
            result.ambiguous_spaces.update(word.space_indices)
    return result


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


def _has_equal_outer_gaps(text: PageText, word: SpacedWord) -> bool:
    """Reports whether the gaps before and after `word` equal its spacing, which is then the width of a space."""
    first, last = text.glyph_indices.searchsorted([word.span.start, word.span.stop - 1])
    if first == 0 or last + 1 == len(text.glyph_indices):
        return False
    boxes = _read_advance_boxes(text, text.glyph_indices[[first - 1, first, last, last + 1]])
    widths = _compute_gaps(boxes[::2], boxes[1::2]) / word.font_size
    return bool((abs(widths - word.spacing) < SPACING_TOLERANCE).all())


def _select_drawn_characters(text: PageText, indices: ndarray) -> ndarray:
    return numpy.array(call_for_each(raw.FPDFText_IsGenerated, *text.create_arguments(indices))) == 0


def _compute_gaps(first_boxes: ndarray, second_boxes: ndarray) -> ndarray:
    """Returns horizontal distances in either writing direction, and NaN between the characters of one ligature."""
    gaps = numpy.maximum(second_boxes[:, 0] - first_boxes[:, 2], first_boxes[:, 0] - second_boxes[:, 2])
    return numpy.where(first_boxes[:, 0] == second_boxes[:, 0], numpy.nan, gaps)


def _list_spaced_runs(text: PageText) -> Iterator[ndarray]:
    """Yields the character indices of the glyphs of each part of a line that has no word with normal spacing."""
    is_normal = text.ends > text.starts
    # The exact boxes take longer to read, and matter only if PDFium has split a word of the page.
    is_split = not (is_normal[:-2] | is_normal[1:-1] | is_normal[2:]).all()
    starts, ends = text.starts[is_normal], text.ends[is_normal]
    first, second, penultimate, last = (
        _read_advance_boxes(text, indices) if is_split else rotate_boxes(text.read_line_boxes(indices), text.direction)
        for indices in (starts, starts + 1, ends - 1, ends)
    )
    gaps = numpy.fmax(_compute_gaps(first, second), _compute_gaps(penultimate, last))
    is_normal[text.ends > text.starts] = gaps < MINIMUM_SPACING_POINTS
    keys = (is_normal.cumsum() + text.line_indices[text.starts]).tolist()
    for _, group in itertools.groupby((~is_normal).nonzero()[0].tolist(), keys.__getitem__):
        words = list(group)
        start, end = text.glyph_indices.searchsorted([text.starts[words[0]], text.ends[words[-1]]])
        if start < end:
            yield text.glyph_indices[start : end + 1]


def _read_font_axes(text: PageText, indices: ndarray) -> ndarray:
    """Returns complex numbers that have the length of the font size, and the angle of the baseline to the page's."""
    arguments = text.create_arguments(indices)
    matrices = read_for_each(raw.FPDFText_GetMatrix, "f4", 6, *arguments)
    return matrices[:, :2] @ [1, 1j] * call_for_each(raw.FPDFText_GetFontSize, *arguments) / text.direction


def _read_advance_boxes(text: PageText, indices: ndarray) -> ndarray:
    """Returns rotated boxes from the origin of each glyph to its advance, without the overhang of an italic one."""
    arguments, boxes = text.create_arguments(indices), rotate_boxes(text.read_line_boxes(indices), text.direction)
    neighbors = (rotate_boxes(text.read_line_boxes(indices + offset), text.direction) for offset in (-1, 1))
    # PDFium has no width for a ligature, whose characters share a box.
    is_ligature = (numpy.array(list(neighbors)) == boxes).all(axis=2).any(axis=0)
    boxes[:, 0] = (read_for_each(raw.FPDFText_GetCharOrigin, "f8", 2, *arguments) @ [1, 1j] / text.direction).real
    owners = create_handles(call_for_each(raw.FPDFText_GetTextObject, *arguments))
    fonts, sizes = create_handles(call_for_each(raw.FPDFTextObj_GetFont, owners)), [ctypes.c_float(1)] * len(owners)
    advances = read_for_each(raw.FPDFFont_GetGlyphWidth, "f4", 1, fonts, text.codes[indices].tolist(), sizes)[:, 0]
    rights = boxes[:, 0] + advances * _read_font_axes(text, indices).real
    margins = boxes[:, 2] - rotate_boxes(text.read_glyph_boxes(indices), text.direction)[:, 2]
    has_overhang = ~is_ligature & (advances > 0) & (rights < boxes[:, 2]) & (margins < MINIMUM_SPACING_POINTS)
    boxes[has_overhang, 2] = rights[has_overhang]
    return boxes


def _measure_gaps(text: PageText, indices: ndarray) -> list[GlyphGap]:
    """Returns the gaps between the glyphs at `indices`, or nothing if they do not have the page's direction."""
    axes = _read_font_axes(text, indices)
    if not (size := statistics.median(axes.real.tolist())) > abs(axes.imag).max():
        return []
    boxes = _read_advance_boxes(text, indices)
    widths = _compute_gaps(boxes[:-1], boxes[1:]) / size
    widths[(numpy.diff(indices) > 1) & _select_drawn_characters(text, indices[1:] - 1)] = numpy.inf
    columns = indices[:-1], indices[1:], numpy.full(len(widths), size), widths
    return list(map(GlyphGap, *(column[~numpy.isnan(widths)].tolist() for column in columns)))


def _is_inside_word(gap: GlyphGap, spacing: float) -> bool:
    return gap.width < spacing + min(MAXIMUM_KERNING, max(SPACING_TOLERANCE, spacing / 2))


def _split_words(characters: str, gaps: list[GlyphGap], page_widths: ndarray) -> Iterator[SpacedWord]:
    """Splits a run at drawn spaces, and at gaps that exceed its spacing by more than kerning does."""
    estimates = zip(gaps, _estimate_spacings([gap.width for gap in gaps], page_widths), strict=True)
    for is_word, group in itertools.groupby(estimates, lambda item: _is_inside_word(*item)):
        members, spacings = zip(*group, strict=True)
        spacing, size = statistics.median_high(spacings), members[0].font_size
        if is_word and MINIMUM_SPACING_POINTS / size < spacing < MAXIMUM_SPACING:
            equal_gaps = (gap for gap in members if abs(gap.width - spacing) < SPACING_TOLERANCE)
            bigrams = [characters[gap.first_index] + characters[gap.second_index] for gap in equal_gaps]
            start, stop = members[0].first_index, members[-1].second_index + 1
            spaces = [index for index in range(start, stop) if characters[index] == " "]
            counts = sum(map(str.isalpha, bigrams)), sum(map(str.isalnum, bigrams))
            yield SpacedWord(slice(start, stop), spaces, size, spacing, *counts)


def _estimate_spacings(widths: list[float], page_widths: ndarray) -> Iterator[float]:
    """Yields, for each of `widths`, the nearby one that is most frequent in the sorted `page_widths`.

    Gaps between words and those of kerned pairs are rarer than the spacing itself.
    """
    starts, stops = page_widths.searchsorted(numpy.add.outer([-SPACING_TOLERANCE / 2, SPACING_TOLERANCE / 2], widths))
    ranks = list(zip((starts - stops).tolist(), widths, strict=True))
    for index, width in enumerate(widths):
        context = ranks[max(0, index - CONTEXT_LENGTH) : index + CONTEXT_LENGTH + 1]
        # The gap between two words can equal the spacing of another line, and is then frequent on the page.
        narrowest = min([width, *(other for _, other in context if other > SPACING_TOLERANCE / 2)])
        yield min(rank for rank in context if rank[1] <= narrowest + MINIMUM_SPACE_WIDTH)[1]
