"""Finds the characters of a PDF page that are redacted, struck through, cropped or invisible."""

from collections.abc import Iterator

import numpy
from pypdfium2 import PdfPage, raw

from sparsemerge.documents.extraction import MAXIMUM_TINY_POINTS
from sparsemerge.documents.page_layout import Fragment
from sparsemerge.documents.pdf_objects import OUTWARD, PageObjects, PageText
from sparsemerge.documents.pdf_overprints import select_overprinted_glyphs
from sparsemerge.documents.pdf_strikes import list_annotation_strokes, select_struck_glyphs
from sparsemerge.documents.pdf_visibility import select_invisible_glyphs

# In points.
MAXIMUM_TINY_LINE_HEIGHT = 1.25 * MAXIMUM_TINY_POINTS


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


def find_hidden_characters(page: PdfPage, objects: PageObjects, text: PageText) -> set[int]:
    """Returns indices into `text.text`."""
    if not len(text.glyph_indices):
        return set()
    strokes = [
        points for annotation, _, _ in iterate_annotations(page) for points in list_annotation_strokes(annotation)
    ]
    undrawn_subtypes = (raw.FPDF_ANNOT_LINK, raw.FPDF_ANNOT_POPUP)
    annotations = [box[1:] for _, subtype, box in iterate_annotations(page) if subtype not in undrawn_subtypes]
    is_hidden = text.select_glyphs(area[1:] for area in find_marked_areas(page))
    is_hidden |= select_struck_glyphs(page, objects, text, strokes)
    if (numpy.vstack([text.start_boxes, text.end_boxes]) * OUTWARD > page.get_bbox() * OUTWARD).any():
        is_hidden |= ~text.select_glyphs([page.get_bbox()])
    is_invisible = select_invisible_glyphs(page, objects, text, numpy.array(annotations).reshape(-1, 4))
    is_overprinted, is_strike = select_overprinted_glyphs(objects, text, is_invisible)
    is_hidden |= is_invisible | is_overprinted | is_strike
    if _is_tiny(text.start_boxes).any() or _is_tiny(text.end_boxes).any():
        is_hidden |= _is_tiny(text.read_line_boxes(text.glyph_indices))
    return set(text.glyph_indices[is_hidden].tolist())


def _is_tiny(boxes: numpy.ndarray) -> numpy.ndarray:
    sizes = numpy.maximum(boxes[:, 2] - boxes[:, 0], boxes[:, 3] - boxes[:, 1])
    return (sizes > 0) & (sizes <= MAXIMUM_TINY_LINE_HEIGHT)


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
