"""Finds the characters of a PDF page that are marked for redaction, struck through, or that a reader cannot see."""

import ctypes
import itertools
from collections.abc import Iterator

import numpy
import pypdfium2
from pypdfium2 import raw

from sparsemerge.documents.clipping import may_be_clipped, select_clipped_characters
from sparsemerge.documents.extraction import MAXIMUM_TINY_POINTS
from sparsemerge.documents.page_layout import Fragment

COVERING_ANNOTATIONS = {raw.FPDF_ANNOT_SQUARE, raw.FPDF_ANNOT_HIGHLIGHT, raw.FPDF_ANNOT_INK, raw.FPDF_ANNOT_POLYGON}
COVERING_ANNOTATIONS |= {raw.FPDF_ANNOT_STAMP, raw.FPDF_ANNOT_FREETEXT, raw.FPDF_ANNOT_LINE, raw.FPDF_ANNOT_CIRCLE}
# In points. Smaller shapes are rules and underlines.
MINIMUM_COVER_SIZE = 5
MAXIMUM_RULE_HEIGHT, MINIMUM_RULE_WIDTH, MAXIMUM_RULE_OVERHANG = 3, 4, 8
# Above the baseline, as fractions of the line height.
MINIMUM_STRIKE_HEIGHT, MAXIMUM_STRIKE_HEIGHT = 0.12, 0.5
RENDERED_SIZE_PIXELS = 2000
# In gray levels of 255.
MINIMUM_CONTRAST = 8
MAXIMUM_DARK_LEVEL, MINIMUM_WHITE_LEVEL = 80, 245
# Beyond so many text objects a page has one per glyph, and only one in TEXT_SAMPLING_PERIOD is examined.
EXAMINED_TEXT_COUNT, TEXT_SAMPLING_PERIOD = 1000, 8

# A page can have one object per glyph. These prototypes use addresses, which are faster than pointer objects.
_get_page_object = ctypes.cast(
    raw.FPDFPage_GetObject, ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_void_p, ctypes.c_int)
)
_get_form_object = ctypes.cast(raw.FPDFFormObj_GetObject, type(_get_page_object))
_get_object_type = ctypes.cast(raw.FPDFPageObj_GetType, ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.c_void_p))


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


def find_concealed_characters(page: pypdfium2.PdfPage, text_page: pypdfium2.PdfTextPage, text: str) -> set[int]:
    """Returns indices into `text`. A page that could cover or hide text is rendered, to see which glyphs appear."""
    shapes = list(dict.fromkeys(_find_shapes(page, text_page)))
    covers = [shape for shape in shapes if shape.height_points >= MINIMUM_COVER_SIZE]
    areas = [*list_redacted_areas(page), *_find_struck_areas(page, text_page, shapes)]
    concealed = set(_find_characters(text_page, text, areas))
    if covered := _find_characters(text_page, text, covers):
        concealed.update(_select_invisible_characters(page, text_page, covered))
        concealed.update(select_clipped_characters(page, text_page, covered))
    return concealed


def _find_characters(text_page: pypdfium2.PdfTextPage, text: str, areas: list[Fragment]) -> list[int]:
    """Returns the indices of the characters whose centers are in one of `areas`."""
    if not areas or not text.strip():
        return []
    indices = [index for index, character in enumerate(text) if not character.isspace()]
    handle, (left, right, bottom, top) = text_page.raw, (ctypes.c_double() for _ in range(4))
    corner_sums = []
    for index in indices:
        raw.FPDFText_GetCharBox(handle, index, left, right, bottom, top)
        corner_sums.append((left.value + right.value, bottom.value + top.value))
    x, y = numpy.array(corner_sums).T / 2
    is_inside = numpy.zeros(len(indices), bool)
    for area in areas:
        is_inside |= (area.left <= x) & (x <= area.right) & (area.bottom <= y) & (y <= area.top)
    return list(itertools.compress(indices, is_inside))


def _find_struck_areas(
    page: pypdfium2.PdfPage, text_page: pypdfium2.PdfTextPage, shapes: list[Fragment]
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
    for rule in (shape for shape in shapes if shape.height_points < MAXIMUM_RULE_HEIGHT):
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


def _is_in_layer(item: raw.FPDF_PAGEOBJECT) -> bool:
    for index in range(raw.FPDFPageObj_CountMarks(item)):
        name = (ctypes.c_ushort * 3)()
        raw.FPDFPageObjMark_GetName(raw.FPDFPageObj_GetMark(item, index), name, ctypes.sizeof(name), ctypes.c_ulong())
        if bytes(name) == "OC\0".encode("utf-16-le"):
            return True
    return False


def _find_shapes(page: pypdfium2.PdfPage, text_page: pypdfium2.PdfTextPage) -> Iterator[Fragment]:
    """Yields the boxes of rules and of what could cover text, or could be invisible text."""
    for annotation in iterate_annotations(page):
        if raw.FPDFAnnot_GetSubtype(annotation) in COVERING_ANNOTATIONS:
            yield get_annotation_box(annotation)
    fill_mode, is_stroked = ctypes.c_int(), ctypes.c_int()
    bounds, color = [ctypes.c_float() for _ in range(4)], [ctypes.c_uint() for _ in range(4)]
    earlier_text: set[int] = set()

    page_box, object_count = Fragment("", *page.get_bbox()), raw.FPDFPage_CountObjects(page)

    def may_be_invisible(item: raw.FPDF_PAGEOBJECT, is_glyph: bool) -> bool:
        raw.FPDFPageObj_GetFillColor(item, *color)
        raw.FPDFPageObj_GetBounds(item, *bounds)
        left, bottom, right, top = (bound.value for bound in bounds)
        return (
            min(color[0].value, color[1].value, color[2].value) >= MINIMUM_WHITE_LEVEL
            or not color[3].value
            or (top - bottom <= MAXIMUM_TINY_POINTS and right - left > MINIMUM_RULE_WIDTH and not is_glyph)
            or raw.FPDFTextObj_GetTextRenderMode(item) == raw.FPDF_TEXTRENDERMODE_INVISIBLE
            or _is_in_layer(item)
            or may_be_clipped(item)
        )

    def visit_objects(addresses: Iterator[int], matrix: pypdfium2.PdfMatrix) -> Iterator[Fragment]:
        for address in addresses:
            if (kind := _get_object_type(address)) == raw.FPDF_PAGEOBJ_TEXT:
                earlier_text.add(address)
                is_sampled = max(object_count, len(earlier_text)) > EXAMINED_TEXT_COUNT
                if is_sampled and len(earlier_text) % TEXT_SAMPLING_PERIOD:
                    continue
                if may_be_invisible(ctypes.cast(address, raw.FPDF_PAGEOBJECT), is_sampled):
                    box = Fragment("", *matrix.on_rect(*(bound.value for bound in bounds)))
                    yield page_box if is_sampled else box._replace(top=box.top + MINIMUM_COVER_SIZE)  # It is no rule.
                continue
            item = ctypes.cast(address, raw.FPDF_PAGEOBJECT)
            if kind == raw.FPDF_PAGEOBJ_FORM:
                if may_be_clipped(item) and raw.FPDFPageObj_GetBounds(item, *bounds):
                    yield Fragment("", *matrix.on_rect(*(bound.value for bound in bounds)))
                raw.FPDFPageObj_GetMatrix(item, inner := raw.FS_MATRIX())
                children = map(_get_form_object, itertools.repeat(item), range(raw.FPDFFormObj_CountObjects(item)))
                yield from visit_objects(children, pypdfium2.PdfMatrix.from_raw(inner).multiply(matrix))
            elif kind == raw.FPDF_PAGEOBJ_IMAGE and earlier_text:
                raw.FPDFPageObj_GetBounds(item, *bounds)
                yield Fragment("", *matrix.on_rect(*(bound.value for bound in bounds)))
            elif raw.FPDFPath_GetDrawMode(item, fill_mode, is_stroked) and (fill_mode.value or is_stroked.value):
                raw.FPDFPageObj_GetBounds(item, *bounds)
                left, bottom, right, top = matrix.on_rect(*(bound.value for bound in bounds))
                width, height = right - left, top - bottom
                if height < MAXIMUM_RULE_HEIGHT and width > MINIMUM_RULE_WIDTH:
                    yield Fragment("", left, bottom, right, top)
                raw.FPDFPageObj_GetStrokeWidth(item, stroke_width := ctypes.c_float())
                is_thick = is_stroked.value and stroke_width.value >= MINIMUM_COVER_SIZE
                if not (fill_mode.value or is_thick) or min(width, height) < MINIMUM_COVER_SIZE:
                    continue
                raw.FPDFPageObj_GetFillColor(item, *color)
                index = raw.FPDFText_GetCharIndexAtPos(text_page, left + width / 2, bottom + height / 2, width, height)
                is_dark = max(channel.value for channel in color[:3]) <= MAXIMUM_DARK_LEVEL
                nearest_text = ctypes.cast(raw.FPDFText_GetTextObject(text_page, index), ctypes.c_void_p)
                if is_dark or nearest_text.value in earlier_text:
                    yield Fragment("", left, bottom, right, top)

    items = map(_get_page_object, itertools.repeat(page.raw), range(object_count))
    yield from visit_objects(items, pypdfium2.PdfMatrix())


def _select_invisible_characters(
    page: pypdfium2.PdfPage, text_page: pypdfium2.PdfTextPage, indices: list[int]
) -> Iterator[int]:
    bitmap = page.render(scale=RENDERED_SIZE_PIXELS / max(page.get_size()), grayscale=True)
    pixels, converter = bitmap.to_numpy(), bitmap.get_posconv(page)

    has_image = any(page.get_objects([raw.FPDF_PAGEOBJ_IMAGE]))

    def read_pixels(index: int, margin: int) -> numpy.ndarray:
        left, bottom, right, top = text_page.get_charbox(index)
        ranges = zip(converter.to_bitmap(left, bottom), converter.to_bitmap(right, top), strict=True)
        columns, rows = (slice(max(0, min(values) - margin), max(0, max(values) + margin)) for values in ranges)
        return pixels[rows, columns]

    def has_contrast(area: numpy.ndarray) -> bool:
        return bool(area.size and area.max() - area.min() >= MINIMUM_CONTRAST)

    def is_invisible(index: int) -> bool | None:
        """Returns None if only the edge of the glyph's box has contrast: it is thin, or at the edge of a cover."""
        line = Fragment("", *text_page.get_charbox(index, loose=True))
        if 0 < max(line.height_points, line.right - line.left) <= 1.25 * MAXIMUM_TINY_POINTS:
            return True
        if has_contrast(read_pixels(index, -1)):
            return False
        area = read_pixels(index, 2)
        # This mode marks the result of OCR, whose boxes only approximate the glyphs in the image.
        mode = raw.FPDFTextObj_GetTextRenderMode(raw.FPDFText_GetTextObject(text_page, index))
        if has_image and mode == raw.FPDF_TEXTRENDERMODE_INVISIBLE and area.min(initial=255) > MAXIMUM_DARK_LEVEL:
            return False
        return None if has_contrast(area) else True

    results = {index: is_invisible(index) for index in indices}
    for index in indices:
        nearest_first = (results.get(index + offset) for offset in (0, -1, 1, -2, 2, -3, 3))
        is_digit = chr(raw.FPDFText_GetUnicode(text_page, index)).isdigit()  # No digit is thin.
        if next((result for result in nearest_first if result is not None), is_digit):
            yield index
