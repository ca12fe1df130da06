"""Finds the characters of a PDF page that are redacted, cropped or invisible, and those that are doubtful."""

from collections.abc import Iterator

import numpy
from pypdfium2 import PdfPage, raw

from sparsemerge.documents.extraction import MAXIMUM_TINY_POINTS
from sparsemerge.documents.page_layout import Fragment
from sparsemerge.documents.pdf_ink import select_crossed_glyphs
from sparsemerge.documents.pdf_objects import OUTWARD, PageObjects, PageText
from sparsemerge.documents.pdf_visibility import select_invisible_glyphs

# In points.
MAXIMUM_TINY_LINE_HEIGHT = 1.25 * MAXIMUM_TINY_POINTS
# In points. The rectangle of a horizontal line can miss the centers of the glyphs that it strikes.
PEN_MARGIN = 3
PEN_SUBTYPES = (raw.FPDF_ANNOT_INK, raw.FPDF_ANNOT_LINE, raw.FPDF_ANNOT_POLYLINE, raw.FPDF_ANNOT_POLYGON)


def iterate_annotations(page: PdfPage) -> Iterator[tuple[raw.FPDF_ANNOTATION, int, Fragment]]:
    """Yields a handle that is valid until the next iteration, the subtype and the enclosing rectangle."""
    for index in range(raw.FPDFPage_GetAnnotCount(page)):
        annotation = raw.FPDFPage_GetAnnot(page, index)
        raw.FPDFAnnot_GetRect(annotation, box := raw.FS_RECTF())
        (left, right), (bottom, top) = sorted((box.left, box.right)), sorted((box.bottom, box.top))
        try:
            yield annotation, raw.FPDFAnnot_GetSubtype(annotation), Fragment("", left, bottom, right, top)
        finally:
            raw.FPDFPage_CloseAnnot(annotation)


def classify_characters(page: PdfPage, objects: PageObjects, text: PageText) -> tuple[set[int], dict[int, str]]:
    """Returns the indices into `text.text` of the hidden characters, and the reason of each doubtful one."""
    if not len(text.glyph_indices):
        return set(), {}
    undrawn_subtypes = (raw.FPDF_ANNOT_LINK, raw.FPDF_ANNOT_POPUP)
    annotations = [box[1:] for _, subtype, box in iterate_annotations(page) if subtype not in undrawn_subtypes]
    annotation_boxes = numpy.array(annotations).reshape(-1, 4)
    is_hidden, is_in_image, is_edge = select_invisible_glyphs(page, objects, text, annotation_boxes)
    is_hidden = is_hidden | text.select_glyphs(area[1:] for area in find_marked_areas(page))
    if (numpy.vstack([text.start_boxes, text.end_boxes]) * OUTWARD > page.get_bbox() * OUTWARD).any():
        is_hidden |= ~text.select_glyphs([page.get_bbox()])
    if _is_tiny(text.start_boxes).any() or _is_tiny(text.end_boxes).any():
        is_hidden |= _is_tiny(text.read_line_boxes(text.glyph_indices))
    is_crossed = select_crossed_glyphs(page, objects, text, ~is_hidden & ~is_in_image)
    is_crossed |= is_edge | text.select_glyphs(find_undrawn_pen_areas(page))
    reasons = dict.fromkeys(text.glyph_indices[is_crossed & ~is_hidden].tolist(), "ink")
    if (is_in_image := is_in_image & ~is_hidden).any():
        is_undrawn = objects.render_modes[objects.find_owners(text)] == raw.FPDF_TEXTRENDERMODE_INVISIBLE
        reasons |= dict.fromkeys(text.glyph_indices[is_in_image & is_undrawn].tolist(), "ocr")
        reasons |= dict.fromkeys(text.glyph_indices[is_in_image & ~is_undrawn].tolist(), "covered")
    return set(text.glyph_indices[is_hidden].tolist()), reasons


def _is_tiny(boxes: numpy.ndarray) -> numpy.ndarray:
    sizes = numpy.maximum(boxes[:, 2] - boxes[:, 0], boxes[:, 3] - boxes[:, 1])
    return (sizes > 0) & (sizes <= MAXIMUM_TINY_LINE_HEIGHT)


def find_undrawn_pen_areas(page: PdfPage) -> Iterator[tuple[float, ...]]:
    """Yields the areas of the pen annotations without an appearance stream, which a viewer draws but PDFium may not."""
    for annotation, subtype, box in iterate_annotations(page):
        if subtype in PEN_SUBTYPES and not raw.FPDFAnnot_HasKey(annotation, b"AP"):
            yield box.left, box.bottom - PEN_MARGIN, box.right, box.top + PEN_MARGIN


def find_marked_areas(page: PdfPage) -> Iterator[Fragment]:
    """Yields the areas of strike-out and redaction annotations. PDFium exposes no QuadPoints of the latter."""
    for annotation, subtype, box in iterate_annotations(page):
        if subtype in (raw.FPDF_ANNOT_STRIKEOUT, raw.FPDF_ANNOT_REDACT):
            for index in range(count := raw.FPDFAnnot_CountAttachmentPoints(annotation)):
                raw.FPDFAnnot_GetAttachmentPoints(annotation, index, points := raw.FS_QUADPOINTSF())
                corners = numpy.frombuffer(points, numpy.float32).reshape(4, 2)
                yield Fragment("", *corners.min(axis=0), *corners.max(axis=0))
            if not count:
                yield box
