"""Reads the visible lines of a PDF file with PDFium. page_layout.py turns them into continuous text."""

import collections
import contextlib
import ctypes
import math
import re
import statistics
from collections.abc import Iterator

import numpy
import pypdfium2
from pypdfium2 import raw

from sparsemerge.documents.extraction import REASONS, Doubt, Extraction
from sparsemerge.documents.hyphenation import join_hyphenated_words
from sparsemerge.documents.page_layout import Fragment, Page, order_lines, remove_running_lines
from sparsemerge.documents.pdf_actual_text import remove_undisplayed_actual_text
from sparsemerge.documents.pdf_annotations import Annotations, FormDocument
from sparsemerge.documents.pdf_objects import PageObjects, PageText, call_for_each, read_for_each, rotate_boxes
from sparsemerge.documents.pdf_spacing import CharacterSpacing, measure_character_spacing
from sparsemerge.documents.pdf_visibility import classify_characters
from sparsemerge.documents.symbol_fonts import decode_symbol

SYMBOL_CODE = re.compile("[\uf020-\uf0ff]")
# PDFium reverses the two letters of the Arabic ligature lam-alef with the rest of its line.
ALEF_LAM = re.compile("[\u0622\u0623\u0625\u0627]\u0644")
# PDFium puts U+FFFE or U+0002 in place of a hyphen and the line break after it.
HYPHEN_MARKS = str.maketrans("\ufffe\x02", "--")
# In units of the font size. Spaces in justified text are narrower, and gaps between columns are wider.
MINIMUM_FRAGMENT_GAP = 0.9
MAXIMUM_SKEW_RADIANS = math.radians(15)
# In characters. The text on a scan is a signature stamp, fax header or Bates number.
MAXIMUM_STAMP_LENGTH = 400
# In square points. The images of a page without text are a scan unless they are an icon.
MAXIMUM_ICON_AREA = 1000
# The codes of a font without Unicode values are often those of ASCII, but not if this share are control characters.
MAXIMUM_CONTROL_SHARE = 0.1


def extract_pdf_text(content: bytes, *, has_running_lines: bool = True) -> Extraction:
    """Returns the text in reading order, without redacted text and scanned pages.

    Running headers and page numbers are removed if `has_running_lines` is true.
    """
    pages, scanned_indices, words_on_images, hidden_count = [], set(), set(), 0
    omissions, unmapped_count, ambiguous_count = {}, 0, 0
    with contextlib.closing(FormDocument(content)) as document:
        if document.is_dynamic_form:
            return Extraction("", {"unsupported": "it is a dynamic XFA form; print it to PDF in Adobe Reader"})
        if count := document.count_attachments():
            omissions["partly unsupported"] = f"its {count} embedded files are not read; save each as a file"
        for index, (page, objects, text, states) in enumerate(_iterate_pages(document)):
            if "covered" not in states and _is_image_without_ocr(page, objects, text.text):
                words_on_images.update(re.findall(r"[^\W\d]+", text.text))
                if len(text.text) <= MAXIMUM_STAMP_LENGTH:
                    scanned_indices.add(index)
            hidden_count += int((states == "hidden").sum())
            errors = call_for_each(raw.FPDFText_HasUnicodeMapError, *text.create_arguments(text.glyph_indices))
            unmapped = text.glyph_indices[(numpy.array(errors) == 1) & _select_read(states[text.glyph_indices])]
            unmapped_count += len(unmapped)
            if sum(not text.text[item].isprintable() for item in unmapped) > MAXIMUM_CONTROL_SHARE * len(unmapped):
                states[unmapped] = "skipped"
            spacing = measure_character_spacing(text)
            ambiguous_count += int(_select_read(states[[item - 1 for item in spacing.ambiguous_spaces]]).sum())
            pages.append(_read_page(page, objects, text, spacing, states))
    if unmapped_count:
        omissions["possibly garbled"] = f"{unmapped_count} characters have no Unicode value; run OCR on it"
    if ambiguous_count:
        detail = f"{ambiguous_count} gaps between characters may be either spaces or expanded character spacing"
        omissions["possibly garbled"] = "; ".join(filter(None, [omissions.get("possibly garbled"), detail]))
    if scanned_indices:
        omissions["scanned"] = f"{len(scanned_indices)} of {len(pages)} pages are images; run OCR on it"
    if hidden_count:
        omissions["partly redacted"] = f"{hidden_count} redacted, covered or struck-through characters are skipped"
    # Stamps repeat their words on every page. With more distinct words, the images are a letterhead or a background.
    if sum(map(len, words_on_images)) <= MAXIMUM_STAMP_LENGTH:
        for index in scanned_indices:
            pages[index].fragments = []
    if has_running_lines:
        remove_running_lines(pages)
    body = "\n".join(line for page in pages for line in order_lines(page))
    doubts = tuple(
        Doubt(reason, fragment.text, page_number)
        for page_number, page in enumerate(pages, start=1)
        for fragment in page.fragments
        for reason in sorted(page.reasons.get(fragment, ()))
    )
    return Extraction(join_hyphenated_words(body), omissions, doubts=doubts)


def read_characters(content: bytes) -> Iterator[tuple[str, dict[int, str]]]:
    """Yields the text of each page in drawing order, and the reason for each index of a hidden or doubtful character.

    The text omits the spaces that PDFium adds inside words.
    """
    with contextlib.closing(FormDocument(content)) as document:
        for _, _, text, states in _iterate_pages(document):
            indices = sorted(set(range(len(text.text))) - measure_character_spacing(text).inner_spaces)
            reasons = {
                index: state.replace("hidden", "covered") for index, state in enumerate(states[indices]) if state
            }
            yield "".join(text.text[index] for index in indices), reasons


def _iterate_pages(document: FormDocument) -> Iterator[tuple[pypdfium2.PdfPage, PageObjects, PageText, numpy.ndarray]]:
    """The last item is the result of classify_characters. A page is closed at the next iteration."""
    for index in range(len(document)):
        if (annotations := Annotations(page := document[index])).fields:
            page.close()
            page = document[index]
        with contextlib.closing(page):
            remove_undisplayed_actual_text(page, objects := PageObjects(page, annotations.first_object_index))
            text = _load_upright_text(page)
            yield page, objects, text, classify_characters(page, objects, text, annotations)


def _select_read(states: numpy.ndarray) -> numpy.ndarray:
    return (states != "hidden") & (states != "skipped")


def _read_directions(text_page: pypdfium2.PdfTextPage, indices: list[int]) -> numpy.ndarray:
    """Returns the direction of each character's baseline as a complex number."""
    arguments = [text_page.raw] * len(indices), indices
    matrices = read_for_each(raw.FPDFText_GetMatrix, "f4", 6, *arguments)
    signs = numpy.copysign(1, call_for_each(raw.FPDFText_GetFontSize, *arguments))
    return (matrices[:, 0] + 1j * matrices[:, 1]) * signs


def _load_upright_text(page: pypdfium2.PdfPage) -> PageText:
    """PDFium orders a line as it is displayed, so the page is rotated upright."""
    text_page = page.get_textpage()
    count = text_page.count_chars()
    indices = [index for index in range(0, count, count // 15 + 1) if not raw.FPDFText_IsGenerated(text_page, index)]
    angles = numpy.angle(_read_directions(text_page, indices)).tolist()
    quarter_turns = statistics.mode([round(angle / (math.pi / 2)) % 4 for angle in angles] or [0])
    if page.get_rotation() != 90 * quarter_turns:
        page.set_rotation(90 * quarter_turns)
        text_page = page.get_textpage()
    return PageText(text_page, _get_characters(text_page), 1j**quarter_turns)


def _get_characters(text_page: pypdfium2.PdfTextPage) -> str:
    """Returns a string whose indices are PDFium's character indices."""
    text, count = text_page.get_text_range(), text_page.count_chars()
    if len(text) != count:
        text = "".join(chr(raw.FPDFText_GetUnicode(text_page, index) or ord(" ")) for index in range(count))

    def decode_character(match: re.Match[str]) -> str:
        raw.FPDFText_GetFontInfo(text_page, match.start(), name := ctypes.create_string_buffer(128), len(name), None)
        font = re.sub(r".*\+|MT$|-.*", "", name.value.decode("latin-1")).replace("2", " 2")
        return decode_symbol(font, ord(match[0]), match[0])

    def order_ligature(match: re.Match[str]) -> str:
        is_one_glyph = text_page.get_charbox(match.start()) == text_page.get_charbox(match.start() + 1)
        return match[0][::-1] if is_one_glyph else match[0]

    return ALEF_LAM.sub(order_ligature, SYMBOL_CODE.sub(decode_character, text))


def _is_image_without_ocr(page: pypdfium2.PdfPage, objects: PageObjects, text: str) -> bool:
    if text.strip() and raw.FPDF_TEXTRENDERMODE_INVISIBLE in objects.render_modes:
        return False  # That mode marks the result of OCR.
    boxes = objects.boxes[objects.kinds == raw.FPDF_PAGEOBJ_IMAGE]
    return (boxes[:, 2:] - boxes[:, :2]).prod(axis=1).sum() > (
        math.prod(page.get_size()) / 2 if text.strip() else MAXIMUM_ICON_AREA
    )


def _read_page(
    page: pypdfium2.PdfPage, objects: PageObjects, text: PageText, spacing: CharacterSpacing, states: numpy.ndarray
) -> Page:
    """An omitted character occupies its width in a line, so that it is no gap between columns."""
    bounds = Fragment("", *rotate_boxes(numpy.array(page.get_bbox()), text.direction).tolist())
    result, characters = Page(bounds, [], collections.defaultdict(set)), list(text.text.translate(HYPHEN_MARKS))
    for index in (~_select_read(states)).nonzero()[0].tolist():
        characters[index] = " "
    for index in spacing.inner_spaces:
        characters[index] = ""
    field_indices = set(text.glyph_indices[objects.select_annotation_glyphs(text)].tolist())
    for span, box in _split_fragments(text, spacing):
        content = " ".join("".join(characters[span]).split())
        fragment = Fragment(content.encode("utf-16", "surrogatepass").decode("utf-16", "replace"), *box)
        if content and fragment.shares_column(bounds) and bounds.shares_row(fragment):
            (result.insert_fragment if span.start in field_indices else result.fragments.append)(fragment)
            result.reasons[fragment] |= REASONS.keys() & states[span].tolist()
    return result


def _split_fragments(text: PageText, spacing: CharacterSpacing) -> Iterator[tuple[slice, list[float]]]:
    """Splits lines at wide gaps, and yields the character indices and the box of each part.

    Lines in another direction are watermarks or stamps in the margin, and are skipped.
    """
    if not len(text.starts):
        return
    start_boxes, end_boxes = (rotate_boxes(boxes, text.direction) for boxes in (text.start_boxes, text.end_boxes))
    lines = text.line_indices[text.starts]
    is_boundary = numpy.ones(len(lines) + 1, bool)
    is_boundary[1:-1] = lines[1:] != lines[:-1]
    first_words, lines = is_boundary[:-1].nonzero()[0], is_boundary[:-1].cumsum() - 1
    skews = abs(numpy.angle(_read_directions(text.text_page, text.starts[first_words].tolist()) / text.direction))
    gap_limits = MINIMUM_FRAGMENT_GAP * (start_boxes[first_words, 3] - start_boxes[first_words, 1])
    # The spacing is added on both sides of a space.
    expansions = 2 * numpy.maximum(spacing.widths[text.ends[:-1]], spacing.widths[text.starts[1:]])
    is_boundary[1:-1] |= abs(start_boxes[1:, 0] - end_boxes[:-1, 2]) > gap_limits[lines[1:]] + expansions
    is_boundary[1:-1] &= ~numpy.isin(text.starts[1:] - 1, list(spacing.inner_spaces))
    is_upright = skews[lines] <= MAXIMUM_SKEW_RADIANS
    is_first, is_last = is_boundary[:-1] & is_upright, is_boundary[1:] & is_upright
    first, last = start_boxes[is_first], end_boxes[is_last]
    boxes = numpy.hstack([numpy.minimum(first, last)[:, :2], numpy.maximum(first, last)[:, 2:]]).tolist()
    yield from zip(map(slice, text.starts[is_first].tolist(), (text.ends[is_last] + 1).tolist()), boxes, strict=True)
