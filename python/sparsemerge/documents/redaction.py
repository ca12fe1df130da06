"""Finds the characters of a PDF page that are marked for redaction, struck through, or that a reader cannot see."""

import ctypes
from collections.abc import Iterator

import numpy
import pypdfium2
from pypdfium2 import raw

from sparsemerge.documents.extraction import MAXIMUM_TINY_POINTS
from sparsemerge.documents.page_layout import Fragment
from sparsemerge.documents.pdf_objects import PageObjects, PageText
from sparsemerge.documents.pdf_visibility import select_invisible_glyphs

# In points.
MAXIMUM_RULE_HEIGHT, MINIMUM_RULE_WIDTH, MAXIMUM_RULE_OVERHANG = 3, 4, 8
MAXIMUM_TINY_LINE_HEIGHT = 1.25 * MAXIMUM_TINY_POINTS
# Above the baseline, as fractions of the line height.
MINIMUM_STRIKE_HEIGHT, MAXIMUM_STRIKE_HEIGHT = 0.12, 0.5


def iterate_annotations(page: pypdfium2.PdfPage) -> Iterator[raw.FPDF_ANNOTATION]:
    """Yields handles, each of which is valid until the next iteration."""
    for index in range(raw.FPDFPage_GetAnnotCount(page)):
        annotation = raw.FPDFPage_GetAnnot(page, index)
        try:
            yield annotation
        finally:
            raw.FPDFPage_CloseAnnot(annotation)


def get_annotation_box(annotation: raw.FPDF_ANNOTATION) -> Fragment:
    """Returns the annotation's rectangle."""
    box = raw.FS_RECTF()
    raw.FPDFAnnot_GetRect(annotation, box)
    (left, right), (bottom, top) = sorted((box.left, box.right)), sorted((box.bottom, box.top))
    return Fragment("", left, bottom, right, top)


def list_redacted_areas(page: pypdfium2.PdfPage) -> list[Fragment]:
    """Returns the rectangle that encloses each redaction annotation. PDFium does not expose their QuadPoints."""
    return [
        get_annotation_box(annotation)
        for annotation in iterate_annotations(page)
        if raw.FPDFAnnot_GetSubtype(annotation) == raw.FPDF_ANNOT_REDACT
    ]


def find_concealed_characters(page: pypdfium2.PdfPage, objects: PageObjects, text: PageText) -> set[int]:
    """Returns indices into `text.text`."""
    is_path = objects.kinds == raw.FPDF_PAGEOBJ_PATH
    rules = [
        Fragment("", left, bottom, right, top)
        for left, bottom, right, top in objects.read_boxes(is_path).tolist()
        if top - bottom < MAXIMUM_RULE_HEIGHT and right - left > MINIMUM_RULE_WIDTH
    ]
    areas = [*list_redacted_areas(page), *_find_struck_areas(page, text.text_page, rules)]
    annotations = [
        get_annotation_box(annotation)[1:]
        for annotation in iterate_annotations(page)
        if raw.FPDFAnnot_GetSubtype(annotation) not in (raw.FPDF_ANNOT_LINK, raw.FPDF_ANNOT_POPUP)
    ]
    is_concealed = text.select_glyphs(area[1:] for area in areas)
    is_concealed |= select_invisible_glyphs(page, objects, text, numpy.array(annotations).reshape(-1, 4))
    if _is_tiny(text.start_boxes).any() or _is_tiny(text.end_boxes).any():
        is_concealed |= _is_tiny(text.read_line_boxes(text.glyph_indices))
    return set(text.glyph_indices[is_concealed].tolist())


def _is_tiny(boxes: numpy.ndarray) -> numpy.ndarray:
    sizes = numpy.maximum(boxes[:, 2] - boxes[:, 0], boxes[:, 3] - boxes[:, 1])
    return (sizes > 0) & (sizes <= MAXIMUM_TINY_LINE_HEIGHT)


def _find_struck_areas(
    page: pypdfium2.PdfPage, text_page: pypdfium2.PdfTextPage, rules: list[Fragment]
) -> Iterator[Fragment]:
    """Yields the areas of strike-out annotations, and of rules that begin and end in the middle of a line of text."""
    points, x, baseline = raw.FS_QUADPOINTSF(), ctypes.c_double(), ctypes.c_double()
    for annotation in iterate_annotations(page):
        if raw.FPDFAnnot_GetSubtype(annotation) == raw.FPDF_ANNOT_STRIKEOUT:
            for index in range(count := raw.FPDFAnnot_CountAttachmentPoints(annotation)):
                raw.FPDFAnnot_GetAttachmentPoints(annotation, index, points)
                corners = numpy.frombuffer(points, numpy.float32).reshape(4, 2)
                yield Fragment("", *corners.min(axis=0), *corners.max(axis=0))
            if not count:
                yield get_annotation_box(annotation)
    for rule in rules:
        y = (rule.bottom + rule.top) / 2
        for end in (rule.left, rule.right):
            index = raw.FPDFText_GetCharIndexAtPos(
                text_page, end, y, 2 * MAXIMUM_RULE_OVERHANG, 2 * MAXIMUM_RULE_HEIGHT
            )
            if not raw.FPDFText_GetCharOrigin(text_page, index, x, baseline):
                break
            line = Fragment("", *text_page.get_charbox(index, loose=True))
            if (
                not MINIMUM_STRIKE_HEIGHT * line.height_points
                < y - baseline.value
                < MAXIMUM_STRIKE_HEIGHT * line.height_points
            ):
                break
        else:
            yield line._replace(left=rule.left, right=rule.right)
