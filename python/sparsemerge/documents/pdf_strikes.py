"""Finds the rules, lines and pen strokes that strike through the text of a PDF page."""

import ctypes
from collections.abc import Iterator

import numpy
from numpy import ndarray
from pypdfium2 import PdfTextPage, raw

from sparsemerge.documents.pdf_objects import (
    PageObjects,
    call_for_each,
    create_handles,
    get_annotation_name,
    read_for_each,
    rotate_boxes,
)

# In points. A rule that is higher than THIN_RULE_HEIGHT strikes only text that is high enough.
THIN_RULE_HEIGHT, MAXIMUM_RULE_HEIGHT, MINIMUM_RULE_WIDTH, MAXIMUM_OVERHANG = 3, 20, 4, 8
# As fractions of the line height. The heights of a strike are those of its center above the baseline.
MAXIMUM_RULE_SHARE, MINIMUM_STRIKE_HEIGHT, MAXIMUM_STRIKE_HEIGHT = 0.35, 0.12, 0.5
# In points. A translucent stroke of this width highlights its text.
MINIMUM_HIGHLIGHTER_WIDTH = 5
# A path with more segments is a drawing.
MAXIMUM_SEGMENT_COUNT = 2000


def find_struck_areas(
    objects: PageObjects, text_page: PdfTextPage, direction: complex, strokes: list[ndarray]
) -> Iterator[ndarray]:
    """Yields the boxes of the text that rules strike, which begin and end in the middle of a line.

    `direction` is that of the text, and `strokes` has the points of each line that an annotation draws.
    """
    boxes = [*_list_rule_boxes(objects), *(_enclose_points(points) for points in strokes)]
    boxes_in_line = rotate_boxes(numpy.array(boxes).reshape(-1, 4), direction)
    widths, heights = (boxes_in_line[:, 2:] - boxes_in_line[:, :2]).T
    heights[len(boxes) - len(strokes) :] /= 2  # A hand wavers.
    is_rule = (widths > numpy.maximum(MINIMUM_RULE_WIDTH, 2 * heights * (heights >= THIN_RULE_HEIGHT))) & (
        heights < MAXIMUM_RULE_HEIGHT
    )
    tolerances = (2 * MAXIMUM_OVERHANG, 2 * THIN_RULE_HEIGHT)[:: 1 if direction.real else -1]
    x, y = ctypes.c_double(), ctypes.c_double()
    for (left, bottom, right, top), height in zip(
        boxes_in_line[is_rule].tolist(), heights[is_rule].tolist(), strict=True
    ):
        middle = (bottom + top) / 2
        for end in (left, right):
            point = complex(end, middle) * direction
            index = raw.FPDFText_GetCharIndexAtPos(text_page, point.real, point.imag, *tolerances)
            if not raw.FPDFText_GetCharOrigin(text_page, index, x, y):
                break
            _, line_bottom, _, line_top = rotate_boxes(numpy.array(text_page.get_charbox(index, loose=True)), direction)
            line_height, elevation = line_top - line_bottom, middle - (complex(x.value, y.value) / direction).imag
            is_thin = height < max(THIN_RULE_HEIGHT, MAXIMUM_RULE_SHARE * line_height)
            if not is_thin or not MINIMUM_STRIKE_HEIGHT < elevation / (line_height or 1e-9) < MAXIMUM_STRIKE_HEIGHT:
                break
        else:
            yield rotate_boxes(numpy.array([left, line_bottom, right, line_top]), direction.conjugate())


def list_annotation_strokes(annotation: raw.FPDF_ANNOTATION) -> Iterator[ndarray]:
    """Yields the points of each stroke of a pen or line annotation, unless it is hidden or a highlight."""
    if raw.FPDFAnnot_GetFlags(annotation) & (raw.FPDF_ANNOT_FLAG_HIDDEN | raw.FPDF_ANNOT_FLAG_NOVIEW):
        return
    if _is_highlight(annotation):
        return
    if raw.FPDFAnnot_GetLine(annotation, start := raw.FS_POINTF(), end := raw.FS_POINTF()):
        yield numpy.array([[start.x, start.y], [end.x, end.y]])
    for index in range(raw.FPDFAnnot_GetInkListCount(annotation)):
        if count := raw.FPDFAnnot_GetInkListPath(annotation, index, None, 0):
            raw.FPDFAnnot_GetInkListPath(annotation, index, points := (raw.FS_POINTF * count)(), count)
            yield numpy.frombuffer(points, numpy.float32).reshape(-1, 2)


def _is_highlight(annotation: raw.FPDF_ANNOTATION) -> bool:
    """Reports whether `annotation` is a pen annotation that a freehand highlighter has drawn."""
    if raw.FPDFAnnot_GetSubtype(annotation) != raw.FPDF_ANNOT_INK:
        return False
    if get_annotation_name(annotation, b"IT") == "InkHighlight":
        return True
    handles = [raw.FPDFAnnot_GetObject(annotation, index) for index in range(raw.FPDFAnnot_GetObjectCount(annotation))]
    return bool(handles) and all(map(_is_highlighter_stroke, handles))


def _is_highlighter_stroke(handle: raw.FPDF_PAGEOBJECT) -> bool:
    raw.FPDFPageObj_GetStrokeWidth(handle, width := ctypes.c_float())
    raw.FPDFPageObj_GetMatrix(handle, matrix := raw.FS_MATRIX())
    is_wide = width.value * abs(complex(matrix.a, matrix.b)) >= MINIMUM_HIGHLIGHTER_WIDTH
    return is_wide and bool(raw.FPDFPageObj_HasTransparency(handle))


def _list_rule_boxes(objects: PageObjects) -> Iterator[ndarray]:
    """Yields the box of each image and of each part of a path."""
    yield from objects.read_boxes(objects.kinds == raw.FPDF_PAGEOBJ_IMAGE)
    is_path = objects.kinds == raw.FPDF_PAGEOBJ_PATH
    handles, boxes = objects.select_handles(is_path), objects.read_boxes(is_path)
    counts = call_for_each(raw.FPDFPath_CountSegments, handles)
    for index, handle, box, count in zip(is_path.nonzero()[0].tolist(), handles, boxes, counts, strict=True):
        sizes = sorted((box[2:] - box[:2]).tolist())
        if sizes[0] < THIN_RULE_HEIGHT:
            yield box
        elif sizes[1] > 2 * THIN_RULE_HEIGHT and 1 < count <= MAXIMUM_SEGMENT_COUNT:
            # The box of a stroke has twice its width, and that of a path includes the gaps between its parts.
            segments = create_handles(call_for_each(raw.FPDFPath_GetPathSegment, [handle] * count, range(count)))
            kinds = numpy.array(call_for_each(raw.FPDFPathSegment_GetType, segments))
            is_filled, is_stroked = read_for_each(raw.FPDFPath_GetDrawMode, "i4", 2, [handle])[0]
            points, matrix = (
                read_for_each(raw.FPDFPathSegment_GetPoint, "f4", 2, segments),
                objects.compute_matrix(index),
            )
            is_curved = raw.FPDF_SEGMENT_BEZIERTO in kinds  # The parts of outlined glyphs are no rules.
            if (is_filled and is_curved) or not numpy.isfinite([*points, *matrix]).all():
                yield box
                continue
            points, is_start = points @ matrix[:2] + matrix[2], kinds == raw.FPDF_SEGMENT_MOVETO
            width = is_stroked and read_for_each(raw.FPDFPageObj_GetStrokeWidth, "f4", 1, [handle])[0, 0]
            for part in numpy.split(points, is_start[1:].nonzero()[0] + 1):
                if is_curved and numpy.ptp(part, axis=0).max() < 2 * MAXIMUM_OVERHANG:
                    continue
                yield _enclose_points(part, width * abs(matrix[:2]).max() / 2)


def _enclose_points(points: ndarray, margin: float = 0) -> ndarray:
    return numpy.hstack([points.min(axis=0) - margin, points.max(axis=0) + margin])
