"""Finds the hidden and the doubtful glyphs of a PDF page, by rendering the page with and without them."""

import collections
import ctypes
import math

import numpy
import pypdfium2
from numpy import ndarray
from pypdfium2 import raw
from scipy.spatial import KDTree

from sparsemerge.documents.extraction import MAXIMUM_TINY_POINTS, MINIMUM_CONTRAST
from sparsemerge.documents.pdf_annotations import Annotations
from sparsemerge.documents.pdf_ink import select_crossed_glyphs
from sparsemerge.documents.pdf_objects import (
    CHECK_BOX_CODES,
    OUTWARD,
    PageObjects,
    PageText,
    call_for_each,
    has_overlap,
    read_for_each,
)

# In points. Lower shapes are rules and underlines.
MINIMUM_COVER_SIZE = 3
MAXIMUM_BORDER_SEGMENTS = 8
SHAPE_CODES = [ord(character) for character in "█■●◆◼⬛⬤▲▼★"]
# A shape of less than this share of a glyph's height can neither hide it nor be its background.
MINIMUM_SHAPE_SHARE = 0.3
RENDERED_SIZE_PIXELS = 1600
# The sampled positions along each side of a glyph's box.
SAMPLE_POSITIONS = (numpy.arange(10) + 0.5) / 10
MAXIMUM_DARK_LEVEL = 80
# Of a glyph's width or height. Antialiasing alone can reduce the extent of a narrow glyph to a half.
MAXIMUM_EDGE_EXTENT = 0.3
# Text that overlaps more text objects than this counts as invisible.
MAXIMUM_GROUP_COUNT = 8
# In points.
MAXIMUM_TINY_LINE_HEIGHT = 1.25 * MAXIMUM_TINY_POINTS


def classify_characters(
    page: pypdfium2.PdfPage, objects: PageObjects, text: PageText, annotations: Annotations
) -> ndarray:
    """Returns for each character "hidden", "skipped" if it is of a comment, the reason of a doubt, or ""."""
    states = numpy.full(len(text.text), "", "U7")
    if not len(text.glyph_indices):
        return states
    annotation_boxes = numpy.array([*annotations.fields, *annotations.pens, *annotations.comments]).reshape(-1, 4)
    is_hidden, is_in_image, is_edge = _select_invisible_glyphs(page, objects, text, annotation_boxes)
    is_hidden = is_hidden | text.select_glyphs(annotations.deletions)
    if (numpy.vstack([text.start_boxes, text.end_boxes]) * OUTWARD > page.get_bbox() * OUTWARD).any():
        is_hidden |= ~text.select_glyphs([page.get_bbox()])
    if _is_tiny(text.start_boxes).any() or _is_tiny(text.end_boxes).any():
        is_hidden |= _is_tiny(text.read_line_boxes(text.glyph_indices))
    is_annotation = objects.select_annotation_glyphs(text)
    is_hidden |= is_annotation & text.select_glyphs(annotations.comments)
    is_crossed = select_crossed_glyphs(page, objects, text, ~is_hidden & ~is_in_image)
    states[text.glyph_indices[is_crossed | is_edge | text.select_glyphs(annotations.undrawn_pens)]] = "ink"
    if is_in_image.any():
        is_undrawn = objects.render_modes[objects.find_owners(text)] == raw.FPDF_TEXTRENDERMODE_INVISIBLE
        states[text.glyph_indices[is_in_image]] = numpy.where(is_undrawn[is_in_image], "ocr", "covered")
    states[text.glyph_indices[is_hidden]] = "hidden"
    states[text.glyph_indices[is_annotation & ~text.select_glyphs(annotations.fields)]] = "skipped"
    return states


def _is_tiny(boxes: ndarray) -> ndarray:
    sizes = (boxes[:, 2:] - boxes[:, :2]).max(axis=1)
    return (sizes > 0) & (sizes <= MAXIMUM_TINY_LINE_HEIGHT)


def _select_invisible_glyphs(
    page: pypdfium2.PdfPage, objects: PageObjects, text: PageText, annotation_boxes: ndarray
) -> tuple[ndarray, ndarray, ndarray]:
    """Reports which of `text.glyph_indices` are covered, clipped, not drawn, or have the color of their background.

    Those that an image may display, as a scan displays its OCR text, are in the second result instead.
    The third has those of whose word only an edge is visible.
    """
    is_invisible = numpy.zeros(len(text.glyph_indices), bool)
    is_shape = _select_overlapping_shapes(objects, text)
    is_cover, is_background = _select_covers(objects) | is_shape, ~objects.is_text | is_shape
    if not (is_candidate := _select_candidates(objects, is_cover, annotation_boxes)).any():
        return is_invisible, is_invisible, is_invisible
    owners = objects.find_owners(text)
    is_tested = (owners >= 0) & is_candidate[owners]
    is_undrawn = objects.render_modes[owners] == raw.FPDF_TEXTRENDERMODE_INVISIBLE

    def average_over_word(values: ndarray) -> ndarray:
        words = text.is_boundary[:-1].cumsum()
        return numpy.bincount(words, values)[words] / numpy.bincount(words)[words]

    background = _sample_pixels(page, objects, is_background, text.glyph_boxes[is_tested])
    groups = _separate_overlapping_objects(text.glyph_boxes[is_tested], owners[is_tested], len(is_candidate))
    extents = numpy.where(is_tested, 0.0, 1.0)
    for group in numpy.unique(groups[owners[is_tested & ~is_undrawn]])[:MAXIMUM_GROUP_COUNT]:
        is_member = is_tested & (groups[owners] == group)
        is_drawn = is_background.copy()
        is_drawn[owners[is_member]] = True
        foreground = _sample_pixels(page, objects, is_drawn, text.glyph_boxes[is_member])
        changes = abs(foreground - background[:, is_member[is_tested]])
        is_marked = changes.max(axis=0) >= MINIMUM_CONTRAST
        extents[is_member] = numpy.minimum(is_marked.any(axis=1).mean(axis=1), is_marked.any(axis=2).mean(axis=1))
    is_alphanumeric = numpy.array([text.text[index].isalnum() for index in text.glyph_indices.tolist()])
    # A glyph that only protrudes from a cover is hidden with the rest of its word.
    is_invisible = (extents == 0) | ((extents < 0.6) & (average_over_word((extents == 0) & is_alphanumeric) > 0))
    is_edge = (extents <= MAXIMUM_EDGE_EXTENT) & ~is_invisible & is_alphanumeric
    if (is_edge := is_edge & (average_over_word(is_edge) > 0.5)).any():
        is_edge &= ~objects.select_clipped()[owners]  # Some printer drivers draw a line in several clipped parts.
    # OCR text is not drawn, or precedes its image. It is invisible only where that image is blank.
    (images,) = (objects.kinds == raw.FPDF_PAGEOBJ_IMAGE).nonzero()
    is_in_image = is_invisible & (is_undrawn | (owners < images.max(initial=-1)))
    if is_in_image.any() and (is_in_image := is_in_image & text.select_glyphs(objects.boxes[images])).any():
        levels = background[:, is_in_image[is_tested]].min(axis=0)
        is_cover[: images[numpy.diff(objects.boxes[images].reshape(-1, 2, 2), axis=1).prod(2).argmax()] + 1] = False
        is_covered = text.select_glyphs([*objects.boxes[is_cover], *annotation_boxes]) | ~is_undrawn
        is_blank, brightest = is_in_image.copy(), levels.max(axis=(1, 2))
        is_blank[is_in_image] = brightest - levels.min(axis=(1, 2)) < MINIMUM_CONTRAST
        is_blank[is_in_image] &= (brightest <= MAXIMUM_DARK_LEVEL) | is_covered[is_in_image]
        is_in_image &= average_over_word(is_blank) < 0.5
    return is_invisible & ~is_in_image, is_in_image, is_edge


def _select_covers(objects: PageObjects) -> ndarray:
    """Reports which objects paint an area."""
    is_cover = ~objects.is_text
    handles, boxes = objects.select_handles(is_cover), objects.boxes[is_cover]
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
        heights = boxes[is_other, 3] - boxes[is_other, 1]
        for index in (~numpy.isin(owners, [-1, *owners[~is_shape]])).nonzero()[0]:
            is_comparable = boxes[index, 3] - boxes[index, 1] >= MINIMUM_SHAPE_SHARE * heights
            is_selected[owners[index]] |= (has_overlap(centers, boxes[index]) & is_comparable).any()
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
    is_opaque = is_cover & (colors[3] == 255)
    is_opaque[is_opaque] = read_for_each(raw.FPDFPath_GetDrawMode, "i4", 2, objects.select_handles(is_opaque))[:, 0]
    boxes = objects.boxes[text_indices := (objects.is_text & ~is_candidate).nonzero()[0]]
    for index in is_cover.nonzero()[0]:
        if len(texts := text_indices[has_overlap(boxes, objects.boxes[index] - OUTWARD)]):
            has_contrast = abs(colors[:3, texts] - colors[:3, [index]]).max(axis=0) >= MINIMUM_CONTRAST
            is_candidate[texts] |= ~(is_opaque[index] & (index < texts) & has_contrast)
    for box in annotation_boxes:
        is_candidate[text_indices] |= has_overlap(boxes, box)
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


def _sample_pixels(page: pypdfium2.PdfPage, objects: PageObjects, is_drawn: ndarray, boxes: ndarray) -> ndarray:
    """Renders annotations and `is_drawn`. Returns the levels [channel, box, row, column] of a grid in each box."""
    call_for_each(raw.FPDFPageObj_SetIsActive, objects.handles, is_drawn.tolist())
    bitmap = page.render(scale=RENDERED_SIZE_PIXELS / max(page.get_size()))
    pixels = numpy.rot90(bitmap.to_numpy(), page.get_rotation() // 90)[::-1]
    page_box = numpy.array(page.get_bbox())
    size = numpy.array(pixels.shape[1::-1])
    points = boxes[:, None, :2] + (boxes[:, None, 2:] - boxes[:, None, :2]) * SAMPLE_POSITIONS[:, None]
    points = ((points - page_box[:2]) / (page_box[2:] - page_box[:2]) * size).clip(0, size - 1).astype(int)
    rows, columns = points[:, :, None, 1], points[:, None, :, 0]
    return numpy.array([pixels[rows, columns, channel] for channel in range(3)], numpy.int16)
