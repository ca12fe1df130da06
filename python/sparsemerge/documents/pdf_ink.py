"""Finds the glyphs of a PDF page that other ink crosses. It may be a strike, a border, a signature or a picture."""

import numpy
from numpy import ndarray
from pypdfium2 import PdfPage, raw
from scipy.spatial import KDTree

from sparsemerge.documents.extraction import MINIMUM_CONTRAST
from sparsemerge.documents.pdf_objects import CHECK_BOX_CODES, PageObjects, PageText, call_for_each, rotate_boxes

# The band that a strike crosses, in units of the font size above the baseline. Underlines and borders are outside.
BAND_ELEVATIONS = numpy.array([0.1, 0.55])
# From the bottom of the band, in units of its height. A thick strike lies between these, and a highlight does not.
OUTER_OFFSETS = numpy.array([-0.2, 1.35])
# Chromium strikes a word that is this much larger than the text around it along its top.
LARGE_SIZE_RATIO, LARGE_BAND_ELEVATION = 1.4, 0.85
PIXELS_PER_POINT, MAXIMUM_SIZE_PIXELS = 2, 4000
# The sampled columns of a glyph's box.
COLUMN_POSITIONS = numpy.linspace(0.2, 0.8, 4)
# PDFium returns one of the last two for a hyphen at the end of a line.
STRIKE_CODES = [*map(ord, "/\\Xx#*=_-\N{EN DASH}\N{EM DASH}\N{HORIZONTAL BAR}\N{MINUS SIGN}"), 0x02, 0xFFFE]
# The blanks of a form are meant to be written on.
BLANK_CODES = [ord("_"), *CHECK_BOX_CODES]
NEIGHBOR_COUNT = 4
# A glyph that is this many times larger than another is part of a watermark.
WATERMARK_SIZE_RATIO = 2


def select_crossed_glyphs(page: PdfPage, objects: PageObjects, text: PageText, is_visible: ndarray) -> ndarray:
    """Reports which of the visible `text.glyph_indices` have an edge of ink or a strike character in their band."""
    baselines, sizes = text.font_metrics
    bands = rotate_boxes(text.glyph_boxes, text.direction).copy()
    bands[sizes > 0, 1::2] = (baselines[:, None] + sizes[:, None] * BAND_ELEVATIONS)[sizes > 0]
    areas, is_large = bands.copy(), sizes > LARGE_SIZE_RATIO * numpy.quantile(sizes, 0.25)
    areas[is_large, 3] = (baselines + LARGE_BAND_ELEVATION * sizes)[is_large]
    is_tested = is_visible & ~numpy.isin(text.codes[text.glyph_indices], BLANK_CODES) & numpy.isfinite(bands).all(1)
    is_crossed = _select_overprinted_glyphs(text, bands, is_visible)
    if (is_x := text.codes[text.glyph_indices] == ord("X")).any():  # PDFium drops an X that is printed on an X.
        is_repeated = numpy.append((objects.boxes[1:] == objects.boxes[:-1]).all(axis=1), False)
        is_crossed |= is_x & is_repeated[objects.find_owners(text)]
    if is_tested.any() and (not objects.is_text.all() or raw.FPDFPage_GetAnnotCount(page)):
        call_for_each(raw.FPDFPageObj_SetIsActive, objects.handles, (~objects.is_text).tolist())
        is_crossed[is_tested] |= _select_uneven_areas(page, areas[is_tested], text.direction)
    return is_crossed & is_tested


def _select_uneven_areas(page: PdfPage, areas: ndarray, direction: complex) -> ndarray:
    """Reports which of the rotated `areas` have a column of pixels that varies, or differs from both outer rows."""
    scale = min(PIXELS_PER_POINT, MAXIMUM_SIZE_PIXELS / max(page.get_size()))
    # On a transparent background, a white or pale line has contrast too.
    pixels = page.render(scale=scale, fill_color=(255, 255, 255, 0)).to_numpy()[::-1]
    origin = rotate_boxes(numpy.array(page.get_bbox()), direction)[[0, 1, 0, 1]]
    limits = numpy.array(pixels.shape)[[1, 0, 1, 0]] - 1
    lefts, bottoms, rights, tops = ((areas - origin) * scale).clip(0, limits).T
    columns = (lefts[:, None] + (rights - lefts)[:, None] * COLUMN_POSITIONS).astype(int)
    first_rows, is_uneven = bottoms.round().astype(int), numpy.zeros(len(areas), bool)
    row_counts = tops.round().astype(int) - first_rows
    outer_rows = (bottoms + (tops - bottoms) * OUTER_OFFSETS[:, None]).clip(0, limits[1]).astype(int)
    for row_count in numpy.unique(row_counts[row_counts > 0]):
        is_member = row_counts == row_count
        rows = numpy.vstack([outer_rows[:, is_member], numpy.arange(row_count)[:, None] + first_rows[is_member]])
        levels = pixels.view("u4")[rows[:, :, None], columns[is_member]].view("u1").astype(numpy.int16)
        inner, outer = numpy.ptp(levels[2:], axis=0), abs(levels[:2] - levels[2]).min(axis=0)
        is_uneven[is_member] = numpy.maximum(inner, outer).max(axis=(1, 2)) >= MINIMUM_CONTRAST
    return is_uneven


def _select_overprinted_glyphs(text: PageText, bands: ndarray, is_visible: ndarray) -> ndarray:
    """Reports which `bands` share over half of the narrower width with a nearby glyph of STRIKE_CODES."""
    is_overprinted, boxes = numpy.zeros(len(bands), bool), rotate_boxes(text.glyph_boxes, text.direction)
    (strikes,) = (numpy.isin(text.codes[text.glyph_indices], STRIKE_CODES) & is_visible).nonzero()
    if len(strikes):
        centers, sizes = numpy.nan_to_num(boxes[:, :2] + boxes[:, 2:]) / 2, text.font_metrics[1]
        _, neighbors = KDTree(centers, balanced_tree=False).query(centers[strikes], NEIGHBOR_COUNT)
        strikes, glyphs = strikes.repeat(NEIGHBOR_COUNT), neighbors.ravel().clip(0, len(bands) - 1)
        first, second = boxes[strikes], bands[glyphs]
        widths, heights = (numpy.minimum(first, second)[:, 2:] - numpy.maximum(first, second)[:, :2]).T
        is_pair = (heights > 0) & (widths > numpy.minimum(*(item[:, 2] - item[:, 0] for item in (first, second))) / 2)
        is_pair &= (first != boxes[glyphs]).any(axis=1)  # The characters of a ligature share their box.
        is_pair &= sizes[[strikes, glyphs]].max(axis=0) < WATERMARK_SIZE_RATIO * sizes[[strikes, glyphs]].min(axis=0)
        is_overprinted[glyphs[is_pair]] = True
    return is_overprinted
