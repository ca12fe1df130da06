"""Finds the characters of a PDF page that are marked for redaction, or that a reader cannot see."""

import ctypes
import re
from collections.abc import Iterator

import numpy
import pypdfium2
from pypdfium2 import raw

from sparsemerge.documents.page_layout import Fragment

COVERING_ANNOTATIONS = {raw.FPDF_ANNOT_SQUARE, raw.FPDF_ANNOT_HIGHLIGHT, raw.FPDF_ANNOT_INK, raw.FPDF_ANNOT_POLYGON}
# In points. Smaller shapes are rules and underlines.
MINIMUM_COVER_SIZE = 5
RENDERED_SIZE_PIXELS = 1200
# In gray levels of 255.
MINIMUM_CONTRAST = 8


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
    """Returns the boxes that the page's redaction annotations mark."""
    areas, points = [], raw.FS_QUADPOINTSF()
    for annotation in iterate_annotations(page):
        if raw.FPDFAnnot_GetSubtype(annotation) != raw.FPDF_ANNOT_REDACT:
            continue
        _set_subtype(annotation, "Highlight")  # PDFium returns the QuadPoints of a highlight, but not of a redaction.
        boxes = []
        for index in range(raw.FPDFAnnot_CountAttachmentPoints(annotation)):
            raw.FPDFAnnot_GetAttachmentPoints(annotation, index, points)
            x, y = (points.x1, points.x2, points.x3, points.x4), (points.y1, points.y2, points.y3, points.y4)
            boxes.append(Fragment("", min(x), min(y), max(x), max(y)))
        _set_subtype(annotation, "Redact")
        areas += boxes or [get_annotation_box(annotation)]
    return areas


def _set_subtype(annotation: raw.FPDF_ANNOTATION, subtype: str) -> None:
    raw.FPDFAnnot_SetStringValue(annotation, b"Subtype", (ctypes.c_ushort * (len(subtype) + 1))(*map(ord, subtype)))


def find_concealed_characters(
    page: pypdfium2.PdfPage, text_page: pypdfium2.PdfTextPage, text: str, has_layers: bool
) -> set[int]:
    """Returns indices into `text`. A page that could cover or hide text is rendered, to see which words appear."""
    areas = list_redacted_areas(page)
    is_rendered = has_layers or _has_covering_shape(page)
    concealed: set[int] = set()
    for index, character in enumerate(text) if areas else ():
        left, bottom, right, top = text_page.get_charbox(index)
        x, y = (left + right) / 2, (bottom + top) / 2
        if not character.isspace() and any(a.left <= x <= a.right and a.bottom <= y <= a.top for a in areas):
            concealed.add(index)
    return concealed.union(_find_invisible_characters(page, text_page, text) if is_rendered else ())


def _has_covering_shape(page: pypdfium2.PdfPage) -> bool:
    if COVERING_ANNOTATIONS & set(map(raw.FPDFAnnot_GetSubtype, iterate_annotations(page))):
        return True
    handle, fill_mode, is_stroked = page.raw, ctypes.c_int(), ctypes.c_int()
    left, bottom, right, top = (ctypes.c_float() for _ in range(4))
    items = [raw.FPDFPage_GetObject(handle, index) for index in range(raw.FPDFPage_CountObjects(handle))]
    for item in items:
        kind = raw.FPDFPageObj_GetType(item)
        if kind == raw.FPDF_PAGEOBJ_FORM:
            items.extend(raw.FPDFFormObj_GetObject(item, index) for index in range(raw.FPDFFormObj_CountObjects(item)))
        elif kind == raw.FPDF_PAGEOBJ_PATH:
            raw.FPDFPath_GetDrawMode(item, fill_mode, is_stroked)
            raw.FPDFPageObj_GetBounds(item, left, bottom, right, top)
            if fill_mode.value and min(right.value - left.value, top.value - bottom.value) >= MINIMUM_COVER_SIZE:
                return True
    return False


def _find_invisible_characters(page: pypdfium2.PdfPage, text_page: pypdfium2.PdfTextPage, text: str) -> Iterator[int]:
    bitmap = page.render(scale=RENDERED_SIZE_PIXELS / max(page.get_size()), grayscale=True)
    pixels, converter = bitmap.to_numpy(), bitmap.get_posconv(page)

    def is_invisible(index: int) -> bool:
        left, bottom, right, top = text_page.get_charbox(index)
        corners = converter.to_bitmap(left, bottom), converter.to_bitmap(right, top)
        columns, rows = (slice(max(0, min(values)), max(0, max(values) + 1)) for values in zip(*corners, strict=True))
        area = pixels[rows, columns]
        if area.size < 2 or numpy.ptp(area) >= MINIMUM_CONTRAST:
            return False
        mode = raw.FPDFTextObj_GetTextRenderMode(raw.FPDFText_GetTextObject(text_page, index))
        return mode != raw.FPDF_TEXTRENDERMODE_INVISIBLE  # That mode marks the result of OCR.

    for word in re.finditer(r"\S+", text):
        # A dash or a period can fill its box, so only a letter or digit shows that a word is covered.
        letters = [index for index in range(*word.span()) if text[index].isalnum()]
        if letters and any(map(is_invisible, {letters[0], letters[-1]})):
            yield from filter(is_invisible, range(*word.span()))
