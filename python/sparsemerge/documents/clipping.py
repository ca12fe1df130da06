"""Compares the objects of a PDF page with their clipping paths."""

import ctypes
from collections.abc import Iterator

import pypdfium2
from pypdfium2 import raw

from sparsemerge.documents.page_layout import Fragment

# In points. A table cell often clips the edge of a glyph.
MAXIMUM_CLIPPED_MARGIN = 2


def may_be_clipped(item: raw.FPDF_PAGEOBJECT) -> bool:
    """Reports whether `item` extends beyond a clipping path, or has one that is no rectangle."""
    for clip, is_rectangle in _iterate_clip_boxes(item):
        box = _get_object_box(item)
        margin = max(clip.left - box.left, clip.bottom - box.bottom, box.right - clip.right, box.top - clip.top)
        if margin > MAXIMUM_CLIPPED_MARGIN or not is_rectangle:
            return True
    return False


def select_clipped_characters(
    page: pypdfium2.PdfPage, text_page: pypdfium2.PdfTextPage, indices: list[int]
) -> Iterator[int]:
    """Yields those of `indices` whose text object is wholly outside its own or a containing form's clipping path."""
    addresses = set()

    def visit_object(item: raw.FPDF_PAGEOBJECT, matrix: pypdfium2.PdfMatrix, clips: list[Fragment]) -> None:
        if (kind := raw.FPDFPageObj_GetType(item)) not in (raw.FPDF_PAGEOBJ_FORM, raw.FPDF_PAGEOBJ_TEXT):
            return
        clips = clips + [_transform_box(clip, matrix) for clip, _ in _iterate_clip_boxes(item)]
        if kind == raw.FPDF_PAGEOBJ_FORM:
            raw.FPDFPageObj_GetMatrix(item, inner := raw.FS_MATRIX())
            matrix = pypdfium2.PdfMatrix.from_raw(inner).multiply(matrix)
            for index in range(raw.FPDFFormObj_CountObjects(item)):
                visit_object(raw.FPDFFormObj_GetObject(item, index), matrix, clips)
        elif clips:
            box = _transform_box(_get_object_box(item), matrix)
            if not all(_has_overlap(box, clip) for clip in clips):
                addresses.add(ctypes.cast(item, ctypes.c_void_p).value)

    identity = pypdfium2.PdfMatrix()
    for index in range(raw.FPDFPage_CountObjects(page)):
        visit_object(raw.FPDFPage_GetObject(page, index), identity, [])
    for index in indices if addresses else ():
        if ctypes.cast(raw.FPDFText_GetTextObject(text_page, index), ctypes.c_void_p).value in addresses:
            yield index


def _has_overlap(box: Fragment, clip: Fragment) -> bool:
    return box.left <= clip.right and clip.left <= box.right and box.bottom <= clip.top and clip.bottom <= box.top


def _transform_box(box: Fragment, matrix: pypdfium2.PdfMatrix) -> Fragment:
    return Fragment("", *matrix.on_rect(box.left, box.bottom, box.right, box.top))


def _get_object_box(item: raw.FPDF_PAGEOBJECT) -> Fragment:
    bounds = [ctypes.c_float() for _ in range(4)]
    raw.FPDFPageObj_GetBounds(item, *bounds)
    return Fragment("", *(bound.value for bound in bounds))


def _iterate_clip_boxes(item: raw.FPDF_PAGEOBJECT) -> Iterator[tuple[Fragment, bool]]:
    """Yields the bounding box of each clipping path of `item`, and whether the path is that rectangle."""
    clip = raw.FPDFPageObj_GetClipPath(item)
    for path_index in range(raw.FPDFClipPath_CountPaths(clip)):
        points, x, y = set(), ctypes.c_float(), ctypes.c_float()
        for index in range(raw.FPDFClipPath_CountPathSegments(clip, path_index)):
            raw.FPDFPathSegment_GetPoint(raw.FPDFClipPath_GetPathSegment(clip, path_index, index), x, y)
            points.add((x.value, y.value))
        if points:
            x_values, y_values = {point[0] for point in points}, {point[1] for point in points}
            is_rectangle = len(points) == 4 and len(x_values) == len(y_values) == 2
            yield Fragment("", min(x_values), min(y_values), max(x_values), max(y_values)), is_rectangle
