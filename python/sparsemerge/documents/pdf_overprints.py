"""Finds the text of a PDF page that is struck by printing characters such as "/" or "X" over it."""

import unicodedata
from collections.abc import Iterator

import numpy
from numpy import ndarray
from pypdfium2 import raw

from sparsemerge.documents.pdf_objects import PageObjects, PageText, call_for_each, rotate_boxes

STRIKE_CODES = [ord(character) for character in "/\\Xx-\N{EN DASH}\N{EM DASH}"]
# In units of the font size: the offset between the baselines of a strike and its text, and a gap inside a strike.
MAXIMUM_BASELINE_OFFSET, MAXIMUM_STRIKE_GAP = 0.1, 0.2
MAXIMUM_SIZE_RATIO = 1.5
# In points. Two glyphs with a smaller distance have the same origin.
MAXIMUM_ORIGIN_DISTANCE = 0.15


def select_overprinted_glyphs(objects: PageObjects, text: PageText, is_hidden: ndarray) -> tuple[ndarray, ndarray]:
    """Reports which of `text.glyph_indices` are struck by other glyphs, and which are those strikes.

    The glyphs of `is_hidden` are neither, so a replacement that is typed over covered text remains.
    """
    is_struck, is_strike = numpy.zeros((2, len(text.glyph_indices)), bool)
    codes = text.codes[text.glyph_indices]
    if not (is_candidate := numpy.isin(codes, STRIKE_CODES) & ~is_hidden).any():
        return is_struck, is_strike
    owners = objects.find_owners(text)
    is_drawn = ~is_hidden & (owners >= 0) & (objects.render_modes[owners] != raw.FPDF_TEXTRENDERMODE_INVISIBLE)
    # The text object of a strike has no other characters.
    is_candidate &= is_drawn & ~numpy.isin(owners, owners[~numpy.isin(codes, STRIKE_CODES)])
    if not is_candidate.any():
        return is_struck, is_strike
    baselines, sizes = text.font_metrics
    lefts, _, rights, _ = rotate_boxes(text.read_line_boxes(text.glyph_indices), text.direction).T
    centers = (lefts + rights) / 2

    def list_runs(indices: ndarray) -> Iterator[ndarray]:
        previous, following = indices[:-1], indices[1:]
        gaps = numpy.maximum(lefts[following] - rights[previous], lefts[previous] - rights[following])
        is_end = numpy.maximum(gaps, abs(numpy.diff(baselines[indices]))) > MAXIMUM_STRIKE_GAP * sizes[previous]
        is_end |= codes[previous] != codes[following]
        for index in (~is_end & (owners[previous] != owners[following])).nonzero()[0]:
            is_end[index] = not objects.shares_clipping_path(owners[previous[index]], owners[following[index]])
        yield from numpy.split(indices, is_end.nonzero()[0] + 1)

    for run in list_runs(is_candidate.nonzero()[0]):
        first, size = run[0], sizes[run[0]]
        is_covered = is_drawn & (lefts[run].min() < centers) & (centers < rights[run].max())
        is_covered &= abs(baselines - baselines[first]) < MAXIMUM_BASELINE_OFFSET * size
        is_covered &= (sizes < MAXIMUM_SIZE_RATIO * size) & (size < MAXIMUM_SIZE_RATIO * sizes)
        is_covered[run] = False
        if not is_covered.any():
            continue
        # LibreOffice clips the last glyph of a strike at the end of its text.
        clip_left, _, clip_right, _ = rotate_boxes(objects.compute_clipping_box(owners[first]), text.direction)
        is_covered &= (clip_left < centers) & (centers < clip_right)
        if not is_covered.any():
            continue
        left_overhang = lefts[is_covered].min() - max(clip_left, lefts[run].min())
        right_overhang = min(clip_right, rights[run].max()) - rights[is_covered].max()
        # A form's blank of dashes precedes the typed value and extends beyond it.
        is_background = owners[run].max() < owners[is_covered].min()
        if is_background and max(left_overhang, right_overhang) > size:
            continue
        # The slash of a form's date, or an X that selects an option, does not have the origin of the covered glyph.
        is_displaced = len(run) == 1 and abs(left_overhang) > MAXIMUM_ORIGIN_DISTANCE
        if is_displaced and (is_background or chr(codes[first]) in "Xx"):
            continue
        # A glyph that is printed twice is bold or has a shadow.
        (others,) = (is_covered & (codes != codes[first])).nonzero()
        has_same_origin = abs(lefts[others] - lefts[run].min()).min(initial=numpy.inf) < MAXIMUM_ORIGIN_DISTANCE
        fonts = call_for_each(raw.FPDFTextObj_GetFont, [objects.handles[index] for index in owners[[first, *others]]])
        if _is_struck_text("".join(map(chr, codes[others])), len(set(fonts)) == 1, has_same_origin):
            is_struck |= is_covered
            is_strike[run] = True
    return is_struck, is_strike


def _is_struck_text(characters: str, has_same_font: bool, has_same_origin: bool) -> bool:
    """Reports whether overprinted `characters` are text, and not a check box, a form's blank or a negated operator."""
    if any(map(str.isalnum, characters)):
        return has_same_font or len(characters) > 1  # A symbol font can have a check box at the code of a letter.
    categories = set(map(unicodedata.category, characters))
    return has_same_font and has_same_origin and not categories.isdisjoint({"Po", "Pd", "Ps", "Pe", "Pi", "Pf", "Sc"})
