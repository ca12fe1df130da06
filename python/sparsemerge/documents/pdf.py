"""Reads the visible lines of a PDF file with PDFium. page_layout.py turns them into continuous text."""

import cmath
import contextlib
import ctypes
import math
import re
import statistics
from collections.abc import Iterator

import pypdfium2
from pypdfium2 import raw

from sparsemerge.documents.extraction import Extraction
from sparsemerge.documents.hyphenation import join_hyphenated_words
from sparsemerge.documents.page_layout import Fragment, Page, order_lines, remove_running_lines
from sparsemerge.documents.redaction import (
    find_concealed_characters,
    get_annotation_box,
    iterate_annotations,
    list_redacted_areas,
)

# PDFium puts U+FFFE or U+0002 in place of a hyphen and the line break after it.
HYPHEN_MARKS = str.maketrans("\ufffe\x02", "--")
LINE = re.compile(r"[^\r\n\ufffe\x02]+[\ufffe\x02]?")
WORD = re.compile(r"\S+")
# In units of the font size. Spaces in justified text are narrower, and gaps between columns are wider.
MINIMUM_FRAGMENT_GAP = 0.9
MAXIMUM_SKEW_RADIANS = math.radians(15)
# A page image with at most this much visible text is a scan with a signature stamp, fax header or Bates number.
MAXIMUM_STAMP_LENGTH = 400


def extract_pdf_text(content: bytes) -> Extraction:
    """Returns the text in reading order, without redacted text, scanned pages, running headers and page numbers."""
    pages, scanned_count, concealed_count = [], 0, 0
    with contextlib.closing(pypdfium2.PdfDocument(content)) as document:
        if document.get_formtype() == raw.FORMTYPE_ACRO_FORM:
            document.init_forms()
        for index in range(len(document)):
            with contextlib.closing(document[index]) as pdf_page:
                text_page, direction = _load_upright_text(pdf_page)
                text = _get_characters(text_page)
                if _is_scanned(pdf_page, text):
                    scanned_count += 1
                    continue
                if concealed := find_concealed_characters(pdf_page, text_page, text):
                    concealed_count += len(concealed)
                    text = "".join(" " if offset in concealed else character for offset, character in enumerate(text))
                pages.append(_read_page(pdf_page, text_page, text, direction))
    omissions = {}
    if scanned_count:
        omissions["scanned"] = f"{scanned_count} of {scanned_count + len(pages)} pages are images; run OCR on it"
    if concealed_count:
        omissions["partly redacted"] = f"{concealed_count} redacted, covered or struck-through characters are skipped"
    remove_running_lines(pages)
    return Extraction(join_hyphenated_words("\n".join(line for page in pages for line in order_lines(page))), omissions)


def _get_direction(text_page: pypdfium2.PdfTextPage, index: int) -> complex:
    matrix = raw.FS_MATRIX()
    raw.FPDFText_GetMatrix(text_page.raw, index, matrix)
    return complex(matrix.a, matrix.b) * math.copysign(1, raw.FPDFText_GetFontSize(text_page.raw, index))


def _load_upright_text(page: pypdfium2.PdfPage) -> tuple[pypdfium2.PdfTextPage, complex]:
    """Returns the text and its direction. PDFium orders a line as it is displayed, so the page is rotated upright."""
    text_page = page.get_textpage()
    count = text_page.count_chars()
    indices = [index for index in range(0, count, count // 15 + 1) if not raw.FPDFText_IsGenerated(text_page, index)]
    angles = [cmath.phase(_get_direction(text_page, index)) for index in indices]
    quarter_turns = statistics.mode([round(angle / (math.pi / 2)) % 4 for angle in angles] or [0])
    if page.get_rotation() != 90 * quarter_turns:
        page.set_rotation(90 * quarter_turns)
        text_page = page.get_textpage()
    return text_page, 1j**quarter_turns


def _get_characters(text_page: pypdfium2.PdfTextPage) -> str:
    """Returns a string whose indices are PDFium's character indices."""
    text, count = text_page.get_text_range(), text_page.count_chars()
    if len(text) == count:
        return text
    return "".join(chr(raw.FPDFText_GetUnicode(text_page, index) or ord(" ")) for index in range(count))


def _is_scanned(page: pypdfium2.PdfPage, text: str) -> bool:
    if len(text) > MAXIMUM_STAMP_LENGTH:
        return False
    image_area = 0.0
    for item in page.get_objects([raw.FPDF_PAGEOBJ_IMAGE, raw.FPDF_PAGEOBJ_TEXT]):
        if item.type == raw.FPDF_PAGEOBJ_IMAGE:
            bounds = item.get_bounds()
            while item := item.container:
                bounds = item.get_matrix().on_rect(*bounds)
            image_area += (bounds[2] - bounds[0]) * (bounds[3] - bounds[1])
        elif text.strip() and raw.FPDFTextObj_GetTextRenderMode(item) == raw.FPDF_TEXTRENDERMODE_INVISIBLE:
            return False  # The text is the result of OCR.
    return image_area > (math.prod(page.get_size()) / 2 if text.strip() else 0)


def _read_page(page: pypdfium2.PdfPage, text_page: pypdfium2.PdfTextPage, text: str, direction: complex) -> Page:
    def create_fragment(content: str, left: float, bottom: float, right: float, top: float) -> Fragment:
        first, second = complex(left, bottom) / direction, complex(right, top) / direction
        (left, right), (bottom, top) = sorted((first.real, second.real)), sorted((first.imag, second.imag))
        return Fragment(content, left, bottom, right, top)

    bounds = create_fragment("", *page.get_bbox())
    fragments = [create_fragment(*fields) for fields in _split_fragments(text_page, text, direction)]
    result = Page(bounds, [item for item in fragments if item.shares_column(bounds) and item.shares_row(bounds)])
    for fields in _read_form_fields(page) if page.formenv else ():
        result.insert_fragment(create_fragment(*fields))
    return result


def _split_fragments(text_page: pypdfium2.PdfTextPage, text: str, direction: complex) -> Iterator[Fragment]:
    """Splits lines at wide gaps. Lines in another direction are watermarks or stamps in the margin, and are skipped."""
    handle, load_box, box = text_page.raw, raw.FPDFText_GetLooseCharBox, raw.FS_RECTF()

    def describe_range(start: int, end: int) -> Fragment:
        load_box(handle, start, box)
        left, bottom, right, top = box.left, box.bottom, box.right, box.top
        load_box(handle, end - 1, box)
        content = " ".join(text[start:end].split())
        encoded = (content[:-1] + content[-1].translate(HYPHEN_MARKS)).encode("utf-16", "surrogatepass")
        corners = min(left, box.left), min(bottom, box.bottom), max(right, box.right), max(top, box.top)
        return Fragment(encoded.decode("utf-16", "ignore"), *corners)

    start_edge, end_edge = {1: ("left", "right"), 1j: ("bottom", "top"), -1: ("right", "left"), -1j: ("top", "bottom")}[
        direction
    ]
    for line in LINE.finditer(text):
        words = [word.span() for word in WORD.finditer(text, *line.span())]
        if not words or abs(cmath.phase(_get_direction(text_page, words[0][0]) / direction)) > MAXIMUM_SKEW_RADIANS:
            continue
        start, end = words[0]
        load_box(handle, start, box)
        gap_limit = MINIMUM_FRAGMENT_GAP * (box.top - box.bottom if direction.real else box.right - box.left)
        for word_start, word_end in words[1:]:
            load_box(handle, end - 1, box)
            position = getattr(box, end_edge)
            load_box(handle, word_start, box)
            if abs(getattr(box, start_edge) - position) > gap_limit:
                yield describe_range(start, end)
                start = word_start
            end = word_end
        yield describe_range(start, end)


def _read_form_fields(page: pypdfium2.PdfPage) -> Iterator[Fragment]:
    """Yields the value and the box of each displayed text field, which are not part of the page's text."""
    for annotation in iterate_annotations(page):
        kind = raw.FPDFAnnot_GetFormFieldType(page.formenv, annotation)
        is_hidden = raw.FPDFAnnot_GetFlags(annotation) & (raw.FPDF_ANNOT_FLAG_HIDDEN | raw.FPDF_ANNOT_FLAG_NOVIEW)
        if kind not in (raw.FPDF_FORMFIELD_TEXTFIELD, raw.FPDF_FORMFIELD_COMBOBOX) or is_hidden:
            continue
        size = raw.FPDFAnnot_GetFormFieldValue(page.formenv, annotation, None, 0)
        buffer = (ctypes.c_ushort * (size // 2))()
        raw.FPDFAnnot_GetFormFieldValue(page.formenv, annotation, buffer, size)
        box = get_annotation_box(annotation)
        is_redacted = any(box.shares_column(area) and box.shares_row(area) for area in list_redacted_areas(page))
        if (value := " ".join(bytes(buffer)[:-2].decode("utf-16-le", "ignore").split())) and not is_redacted:
            yield box._replace(text=value)
