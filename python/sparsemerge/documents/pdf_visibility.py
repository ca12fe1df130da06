"""Finds the glyphs that leave no mark on a PDF page, by rendering the page with and without them."""

import collections
import ctypes
import math

import numpy
import pypdfium2
from numpy import ndarray
from numpy.lib.stride_tricks import sliding_window_view
from pypdfium2 import raw
from scipy.spatial import KDTree

from sparsemerge.documents.extraction import MINIMUM_CONTRAST
from sparsemerge.documents.pdf_objects import (
    OUTWARD,
    PageObjects,
    PageText,
    call_for_each,
    has_overlap,
    read_for_each,
    rotate_boxes,
)

# In points. Lower shapes are rules and underlines.
MINIMUM_COVER_SIZE = 3
MAXIMUM_BORDER_SEGMENTS = 8
SHAPE_CODES = [ord(character) for character in "\N{FULL BLOCK}\N{BLACK SQUARE}\N{BLACK CIRCLE}"]
# A shape on a check box or a radio button selects it, and is read as text.
CHECK_BOX_CODES = [ord(character) for character in "☐□◻❏❐❑❒○◯❍"]
RENDERED_SIZE_PIXELS = 1600
# The sampled positions along each side of a glyph's box.
SAMPLE_POSITIONS = (numpy.arange(10) + 0.5) / 10
MAXIMUM_DARK_LEVEL = 80
# Text that overlaps more text objects than this counts as invisible.
MAXIMUM_GROUP_COUNT = 8
# Of a shape and a text object, in one array.
MAXIMUM_PAIR_COUNT = 1 << 20
# A scan has at least this many times as much ink in the boxes of its OCR text as half a line above or below them.
MINIMUM_INK_RATIO = 1.3
# A line is no OCR of a scan if it has at least this many spaces, and the scan has ink in over this share of them.
MINIMUM_SPACE_COUNT, MAXIMUM_INKED_SPACE_SHARE = 4, 0.34
# A space is a number of adjacent blank columns of samples in this box at a word's start, in units of its height.
# The box is extended to the left by the width of the space in the text layer, within these limits.
SPACE_WINDOW, MINIMUM_SPACE_WIDTH, MAXIMUM_SPACE_WIDTH, BLANK_COLUMN_COUNT = (0, 0.2, 0.2, -0.2), 0.3, 0.7, 3
# Of a whole text layer from its scan, in the same units. A later one must fit this share of the spaces more.
PAGE_OFFSETS, OFFSET_MARGIN = (0, -0.15, 0.15, -0.3, 0.3, -0.45, 0.45), 0.03
# Of the glyphs of a scanned page. A stamp in the margin may precede the image.
MAXIMUM_UNCOVERED_SHARE = 0.05
# PDFium drops a text object that repeats one of this many preceding text objects at almost the same position.
DUPLICATE_SEARCH_LENGTH = 5
# In points. The widths and the heights of two copies of a text object differ by less.
MAXIMUM_DUPLICATE_DIFFERENCE = 0.01
# In points. It exceeds the width of a page.
OFF_PAGE_OFFSET = 100_000


def remove_transparent_duplicates(objects: PageObjects) -> None:
    """Removes each transparent text object that precedes a painted copy, which PDFium would drop as its duplicate.

    Chromium writes such an object for a blurred shadow.
    """
    handles = objects.select_handles(is_filled := objects.render_modes == raw.FPDF_TEXTRENDERMODE_FILL)
    is_transparent = read_for_each(raw.FPDFPageObj_GetFillColor, "u4", 4, handles)[:, 3] == 0
    if not is_transparent.any():
        return
    is_transparent &= numpy.array(call_for_each(raw.FPDFPageObj_HasTransparency, handles), bool)
    boxes = objects.boxes[is_filled]
    sizes = boxes[:, 2:] - boxes[:, :2]
    for index in is_transparent.nonzero()[0].tolist():
        following = slice(index + 1, index + 1 + DUPLICATE_SEARCH_LENGTH)
        is_copy = abs(sizes[following] - sizes[index]).max(axis=1) < MAXIMUM_DUPLICATE_DIFFERENCE
        if (is_copy & ~is_transparent[following] & has_overlap(boxes[following], boxes[index])).any():
            handle = ctypes.cast(handles[index], raw.FPDF_PAGEOBJECT)
            raw.FPDFPageObj_SetIsActive(handle, False)
            # PDFium also compares with inactive objects.
            raw.FPDFPageObj_Transform(handle, 1, 0, 0, 1, OFF_PAGE_OFFSET, 0)


def select_invisible_glyphs(
    page: pypdfium2.PdfPage, objects: PageObjects, text: PageText, annotation_boxes: ndarray
) -> ndarray:
    """Reports which of `text.glyph_indices` are covered, clipped, not drawn, or have the color of their background."""
    is_invisible = numpy.zeros(len(text.glyph_indices), bool)
    is_shape = _select_overlapping_shapes(objects, text)
    is_cover, is_background = _select_covers(objects) | is_shape, ~objects.is_text | is_shape
    if not len(is_invisible) or not (is_candidate := _select_candidates(objects, is_cover, annotation_boxes)).any():
        return is_invisible
    owners = objects.find_owners(text)
    is_tested = (owners >= 0) & is_candidate[owners]

    # OCR text is not drawn, or precedes the page's image. If it leaves no mark, the image shows whether it is legible.
    is_image = objects.kinds == raw.FPDF_PAGEOBJ_IMAGE
    is_scan = is_image & ((objects.boxes[:, 2:] - objects.boxes[:, :2]).prod(axis=1) > math.prod(page.get_size()) / 2)
    is_undrawn = objects.render_modes[owners] == raw.FPDF_TEXTRENDERMODE_INVISIBLE
    scan_index = is_scan.nonzero()[0].max(initial=-1)
    is_recognized = is_tested & (is_undrawn | (owners < scan_index)) & text.select_glyphs(objects.boxes[is_image])

    def render_objects(is_drawn: ndarray) -> ndarray:
        call_for_each(raw.FPDFPageObj_SetIsActive, objects.handles, is_drawn.tolist())
        return render_page(page)

    def average_over_word(values: ndarray) -> ndarray:
        words = text.is_boundary[:-1].cumsum()
        return numpy.bincount(words, values)[words] / numpy.bincount(words)[words]

    background = sample_pixels(page, pixels := render_objects(is_background), text.glyph_boxes[is_tested])
    groups = _separate_overlapping_objects(text.glyph_boxes[is_tested], owners[is_tested], len(is_candidate))
    extents = numpy.where(is_tested, 0.0, 1.0)
    for group in numpy.unique(groups[owners[is_tested & ~is_undrawn]])[:MAXIMUM_GROUP_COUNT]:
        is_member = is_tested & (groups[owners] == group)
        is_drawn = is_background.copy()
        is_drawn[owners[is_member]] = True
        foreground = sample_pixels(page, render_objects(is_drawn), text.glyph_boxes[is_member])
        changes = abs(foreground - background[:, is_member[is_tested]])
        is_marked = changes.max(axis=0) >= MINIMUM_CONTRAST
        extents[is_member] = numpy.minimum(is_marked.any(axis=1).mean(axis=1), is_marked.any(axis=2).mean(axis=1))
    # A glyph that only protrudes from a cover is hidden with the rest of its word.
    is_invisible = (extents == 0) | ((extents < 0.6) & (average_over_word((extents == 0) & text.is_alphanumeric) > 0))
    # Drawn text is no OCR if the image is pasted over a part of it, or shows something else.
    if (is_under_image := is_recognized & is_invisible & ~is_undrawn).any():
        is_pasted = (~is_invisible & ~is_undrawn & (owners < scan_index)).mean() > MAXIMUM_UNCOVERED_SHARE
        if is_pasted or not _matches_image(page, pixels, text, is_under_image):
            is_recognized &= is_undrawn
        else:
            is_recognized &= is_undrawn | ~_select_displaced_lines(page, pixels, text)
    if is_recognized.any():
        levels = background[:, is_recognized[is_tested]].min(axis=0)
        is_cover[: max(scan_index, is_image.argmax()) + 1] = False
        is_covered = text.select_glyphs([*objects.boxes[is_cover], *annotation_boxes]) | ~is_undrawn
        is_blank, brightest = is_recognized.copy(), levels.max(axis=(1, 2))
        is_blank[is_recognized] = brightest - levels.min(axis=(1, 2)) < MINIMUM_CONTRAST
        is_blank[is_recognized] &= (brightest <= MAXIMUM_DARK_LEVEL) | is_covered[is_recognized]
        is_invisible &= ~is_recognized | (average_over_word(is_blank) >= 0.5)
    return is_invisible


def _matches_image(page: pypdfium2.PdfPage, pixels: ndarray, text: PageText, glyph_mask: ndarray) -> bool:
    """Reports whether the ink of `pixels` follows the lines of the glyphs."""
    lines = rotate_boxes(text.read_line_boxes(text.glyph_indices[glyph_mask]), text.direction)
    offsets = (lines[:, 3:] - lines[:, 1:2]) / 2 * ([0, 1, 0, 1] if text.direction.real else [1, 0, 1, 0])
    levels = numpy.array(
        [sample_pixels(page, pixels, text.glyph_boxes[glyph_mask] + sign * offsets).min(axis=0) for sign in (0, -1, 1)]
    )
    own_ink, *neighboring_ink = abs(levels - numpy.median(levels)).mean(axis=(1, 2, 3))
    return bool(own_ink > MINIMUM_INK_RATIO * min(neighboring_ink))


def _select_displaced_lines(page: pypdfium2.PdfPage, pixels: ndarray, text: PageText) -> ndarray:
    """Reports which glyphs are in a line whose spaces are not those between the words that `pixels` display."""
    lines = text.line_indices[text.glyph_indices]
    (indices,) = (text.is_boundary[1:-1] & (lines[1:] == lines[:-1])).nonzero()
    boxes = rotate_boxes(text.read_line_boxes(text.glyph_indices[indices + 1]), text.direction)
    # OCR programs place the start of a word exactly, but not its end.
    heights = boxes[:, 3:] - boxes[:, 1:2]
    space_widths = boxes[:, :1] - rotate_boxes(text.glyph_boxes[indices], text.direction)[:, 2:3]
    boxes = boxes[:, [0, 1, 0, 3]] + heights * SPACE_WINDOW
    boxes[:, :1] -= space_widths.clip(MINIMUM_SPACE_WIDTH * heights, MAXIMUM_SPACE_WIDTH * heights)

    def detect_ink(offset: float) -> ndarray:
        windows = boxes + heights * [offset, 0, offset, 0]
        levels = sample_pixels(page, pixels, rotate_boxes(windows, text.direction.conjugate())).min(axis=0)
        is_blank = numpy.ptp(levels, axis=1 if text.direction.real else 2) < 2 * MINIMUM_CONTRAST
        return sliding_window_view(is_blank, BLANK_COLUMN_COUNT, 1).sum(axis=2).max(axis=1) < BLANK_COLUMN_COUNT

    results = [detect_ink(offset) for offset in PAGE_OFFSETS]
    limit = min(result.sum() for result in results) + OFFSET_MARGIN * len(indices)
    has_ink = next(result for result in results if result.sum() <= limit)
    space_counts, ink_counts = (numpy.bincount(lines[indices], weights, lines[-1] + 1) for weights in (None, has_ink))
    return ((space_counts >= MINIMUM_SPACE_COUNT) & (ink_counts > MAXIMUM_INKED_SPACE_SHARE * space_counts))[lines]


def _select_covers(objects: PageObjects) -> ndarray:
    """Reports which objects paint an area."""
    is_cover = ~objects.is_text
    handles, boxes = objects.select_handles(is_cover), objects.read_boxes(is_cover)
    is_filled, is_stroked = read_for_each(raw.FPDFPath_GetDrawMode, "i4", 2, handles).T != 0
    scales = abs(read_for_each(raw.FPDFPageObj_GetMatrix, "f4", 6, handles)[:, :4]).max(axis=1)
    is_thick = scales * read_for_each(raw.FPDFPageObj_GetStrokeWidth, "f4", 1, handles)[:, 0] >= MINIMUM_COVER_SIZE
    is_thick |= numpy.array(call_for_each(raw.FPDFPath_CountSegments, handles)) > MAXIMUM_BORDER_SEGMENTS
    is_painted = is_filled | (is_stroked & is_thick) | (objects.kinds[is_cover] != raw.FPDF_PAGEOBJ_PATH)
    is_cover[~objects.is_text] = is_painted & (boxes[:, 3] - boxes[:, 1] >= MINIMUM_COVER_SIZE)
    return is_cover


def _select_overlapping_shapes(objects: PageObjects, text: PageText) -> ndarray:
    """Reports which text objects consist of SHAPE_CODES, and are the cover or the background of other text."""
    is_selected = numpy.zeros_like(objects.is_text)
    if (is_shape := numpy.isin(text.codes[text.glyph_indices], SHAPE_CODES)).any():
        owners, boxes = objects.find_owners(text), text.glyph_boxes
        is_other = ~is_shape & ~numpy.isin(text.codes[text.glyph_indices], CHECK_BOX_CODES)
        centers = (boxes[is_other, :2] + boxes[is_other, 2:]) / 2
        for index in (~numpy.isin(owners, [-1, *owners[~is_shape]])).nonzero()[0]:
            is_selected[owners[index]] |= has_overlap(centers, boxes[index]).any()
    return is_selected


def _select_candidates(objects: PageObjects, is_cover: ndarray, annotation_boxes: ndarray) -> ndarray:
    """Reports which text objects may be invisible. Rendering a page takes several times as long as reading it."""
    colors = read_for_each(raw.FPDFPageObj_GetFillColor, "u4", 4, objects.handles).T.copy()
    is_candidate = colors[:3].min(axis=0) > 255 - MINIMUM_CONTRAST
    is_candidate |= numpy.frombuffer(bytes(call_for_each(raw.FPDFPageObj_HasTransparency, objects.handles)), bool)
    is_candidate |= objects.is_in_form | objects.select_clipped()
    modes = objects.render_modes
    is_candidate |= (modes != raw.FPDF_TEXTRENDERMODE_FILL) & (modes != raw.FPDF_TEXTRENDERMODE_FILL_STROKE)
    is_candidate[[owner for owner, mark in zip(*objects.marks, strict=True) if _is_layer(mark)]] = True
    fill_modes = read_for_each(raw.FPDFPath_GetDrawMode, "i4", 2, objects.select_handles(is_cover))[:, 0]
    (cover_indices,), (text_indices,) = is_cover.nonzero(), (objects.is_text & ~is_candidate).nonzero()
    is_opaque = (fill_modes != 0) & (colors[3, cover_indices] == 255)
    batch_size = MAXIMUM_PAIR_COUNT // (len(text_indices) + 1) + 1
    for start in range(0, len(cover_indices), batch_size):
        batch = slice(start, start + batch_size)
        areas, boxes = objects.boxes[cover_indices[batch]] - OUTWARD, objects.boxes[text_indices]
        is_touching = (boxes[:, :2] <= areas[:, None, 2:]) & (boxes[:, 2:] >= areas[:, None, :2])
        rows, columns = (is_touching[..., 0] & is_touching[..., 1]).nonzero()
        covers, texts = cover_indices[batch][rows], text_indices[columns]
        has_contrast = abs(colors[:3, texts] - colors[:3, covers]).max(axis=0, initial=0) >= MINIMUM_CONTRAST
        is_candidate[texts[~(is_opaque[batch][rows] & (covers < texts) & has_contrast)]] = True
    for box in annotation_boxes:
        is_candidate[text_indices] |= has_overlap(objects.boxes[text_indices], box)
    return is_candidate & objects.is_text


def _is_layer(mark_address: int) -> bool:
    mark, name = ctypes.cast(mark_address, raw.FPDF_PAGEOBJECTMARK), (ctypes.c_ushort * 3)()
    raw.FPDFPageObjMark_GetName(mark, name, ctypes.sizeof(name), ctypes.c_ulong())
    return bytes(name) == b"O\0C\0\0\0"


def _separate_overlapping_objects(boxes: ndarray, owners: ndarray, object_count: int) -> ndarray:
    """Returns a group for each object, so that text is never rendered with a replacement that is typed over it."""
    tree = KDTree((boxes[:, :2] + boxes[:, 2:]) / 2)
    # On each axis, the centers of overlapping boxes are within the longest side of either.
    neighbors = tree.query_ball_point(tree.data, abs(boxes[:, 2:] - boxes[:, :2]).max(axis=1), p=math.inf)
    pairs = numpy.fromiter(((index, other) for index, others in enumerate(neighbors) for other in others), (int, 2))
    pairs = pairs[owners[pairs[:, 0]] != owners[pairs[:, 1]]]
    overlaps = boxes[pairs, 2:].min(axis=1) - boxes[pairs, :2].max(axis=1)
    earlier_objects = collections.defaultdict(set)
    for earlier, later in numpy.sort(owners[pairs[(overlaps > 0.75).all(axis=1)]]).tolist():
        earlier_objects[later].add(earlier)
    groups = numpy.zeros(object_count, int)
    for index, others in sorted(earlier_objects.items()):
        groups[index] = min(set(range(len(others) + 1)) - {groups[other] for other in others})
    return groups


def render_page(page: pypdfium2.PdfPage) -> ndarray:
    """Returns the levels [row, column, channel] of the unrotated page with its annotations, from the bottom row."""
    bitmap = page.render(scale=RENDERED_SIZE_PIXELS / max(page.get_size()))
    return numpy.rot90(bitmap.to_numpy(), page.get_rotation() // 90)[::-1]


def sample_pixels(page: pypdfium2.PdfPage, pixels: ndarray, boxes: ndarray) -> ndarray:
    """Returns the levels [channel, box, row, column] of a grid in each box. `pixels` is a result of render_page."""
    page_box = numpy.array(page.get_bbox())
    size = numpy.array(pixels.shape[1::-1])
    points = boxes[:, None, :2] + (boxes[:, None, 2:] - boxes[:, None, :2]) * SAMPLE_POSITIONS[:, None]
    points = ((points - page_box[:2]) / (page_box[2:] - page_box[:2]) * size).clip(0, size - 1).astype(int)
    rows, columns = points[:, :, None, 1], points[:, None, :, 0]
    return numpy.array([pixels[rows, columns, channel] for channel in range(3)], numpy.int16)
