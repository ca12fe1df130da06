"""What a PDF page does not display is left out, and what it displays is read or reported."""

import io

import pypdfium2
import pytest
from document_files import create_pdf, create_word_file, draw_lines, format_paragraph

from sparsemerge.documents import pdf_visibility
from sparsemerge.documents.pdf import extract_pdf_text
from sparsemerge.documents.renderers import convert_with_libreoffice

LINES = draw_lines("Pay secret francs", "and secret marks")
RULES = "84 743 m 120 743 l", "84 730 m 120 730 l"
CLAUSES = [f"{index} The tenant shall pay the rent of {index * 137} francs to the landlord" for index in range(45)]


def format_stream(content, entries):
    return f"<<{entries}/Length {len(content)}>>stream\n{content}\nendstream"


@pytest.mark.parametrize(
    ("page", "page_entries"),
    [
        (f"0 1 -1 0 800 0 cm {LINES} {RULES[0]} S {RULES[1]} S", "/Rotate 90"),
        (f"{LINES} 2 w {RULES[0]} S {RULES[1]} S", ""),
        (f"{LINES} {RULES[0]} {RULES[1]} S", ""),
        (f"{LINES} 2 0 0 2 0 0 cm 42 371.3 18 0.4 re 42 364.8 18 0.4 re f", ""),
        (LINES + "".join(f"q 36 0 0 1 84 {y} cm BI /W 1 /H 1 /CS /G /BPC 8 ID a EI Q " for y in (742.5, 729.5)), ""),
        (LINES, "/Annots[<</Subtype/Ink/Rect[80 725 125 750]/InkList[[84 742 99 744 120 743][84 730 120 730]]>>]"),
        (f"{LINES} {RULES[0]} S", "/Annots[<</Subtype/Line/Rect[80 725 125 735]/L[84 730 120 730]>>]"),
    ],
)
def test_struck_text_is_skipped(page, page_entries):
    extraction = extract_pdf_text(create_pdf(page, page_entries=page_entries))
    assert (extraction.text, list(extraction.omissions)) == ("Pay francs\nand marks", ["partly redacted"])


@pytest.mark.parametrize(
    ("entries", "operators", "expected_text"),
    [
        ("", "/G gs 1 1 0 RG 10 w 84 743 m 120 743 l S", "Pay secret francs"),
        ("/CA 0.4", "/G gs 1 1 0 RG 10 w 84 743 m 120 743 l S", "Pay secret francs"),
        ("/IT/InkHighlight", "/G gs 1 1 0 rg 84 738 36 10 re f", "Pay secret francs"),
        ("/CA 0.4", "/G gs 1 0 0 RG 1 w 84 743 m 120 743 l S", "Pay francs"),
        ("", "/G gs 1 0 0 RG 0.1 0 0 0.1 0 0 cm 10 w 840 7430 m 1200 7430 l S", "Pay francs"),
        ("", "6 w 84 743 m 120 743 l S", "Pay francs"),
    ],
)
def test_only_a_wide_translucent_stroke_is_a_highlight(entries, operators, expected_text):
    resources = "/Resources<</ExtGState<</G<</BM/Multiply>>>>>>"
    annotation = f"/Subtype/Ink{entries}/Rect[80 735 125 750]/InkList[[84 743 120 743]]/AP<</N 3 0 R>>"
    content = create_pdf(
        draw_lines("Pay secret francs"),
        page_entries=f"/Annots[<<{annotation}>>]",
        extra_object=format_stream(operators, f"/Subtype/Form/BBox[80 735 125 750]{resources}"),
    )
    assert extract_pdf_text(content).text == expected_text


def test_cropped_part_of_a_line_is_skipped():
    extraction = extract_pdf_text(create_pdf(draw_lines("Pay secret"), page_entries="/CropBox[0 0 82 842]"))
    assert (extraction.text, list(extraction.omissions)) == ("Pay", ["partly redacted"])


def paste_scan(text_operators, scan_operators, height_points):
    """Returns a page whose lowest `height_points` are covered by those of a scan."""
    scan = pypdfium2.PdfDocument(create_pdf(scan_operators))[0].render(scale=2, crop=(0, 0, 0, 842 - height_points))
    page = (document := pypdfium2.PdfDocument(create_pdf(text_operators)))[0]
    (image := pypdfium2.PdfImage.new(document)).set_bitmap(scan)
    image.set_matrix(pypdfium2.PdfMatrix().scale(595, height_points))
    page.insert_obj(image)
    page.gen_content()
    document.save(output := io.BytesIO())
    return output.getvalue()


def test_ocr_text_under_its_scan_is_read():
    assert extract_pdf_text(paste_scan(draw_lines(*CLAUSES), draw_lines(*CLAUSES), 842)).text.splitlines() == CLAUSES


def test_text_under_a_scan_that_covers_a_part_of_it_is_skipped():
    content = paste_scan(draw_lines(*CLAUSES), draw_lines(*(clause.upper() for clause in CLAUSES)), 607)
    assert extract_pdf_text(content).text.splitlines() == CLAUSES[:11]


def test_text_under_a_scan_with_other_lines_is_skipped():
    content = paste_scan(draw_lines(*CLAUSES), f"1.15 0 0 1.15 0 -90 cm {draw_lines(*CLAUSES)}", 842)
    assert extract_pdf_text(content).text == ""


def test_text_under_a_scan_with_other_words_on_the_same_lines_is_skipped():
    content = paste_scan(draw_lines(*CLAUSES), draw_lines(*(clause[::-1] for clause in CLAUSES)), 842)
    assert extract_pdf_text(content).text == ""


def test_only_the_line_that_a_scan_replaces_is_skipped_and_reported():
    lines = [*CLAUSES[:20], "Accept seventy francs whenever they insist upon another offer", *CLAUSES[21:]]
    extraction = extract_pdf_text(paste_scan(draw_lines(*lines), draw_lines(*CLAUSES), 842))
    assert extraction.text.splitlines() == CLAUSES[:20] + CLAUSES[21:]
    assert "partly redacted" in extraction.omissions


def test_ocr_text_beside_its_words_is_read():
    content = paste_scan(draw_lines(*CLAUSES), f"1 0 0 1 3 0 cm {draw_lines(*CLAUSES)}", 842)
    assert extract_pdf_text(content).text.splitlines() == CLAUSES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a word under a scan with the same spaces counts as OCR")
def test_word_under_a_scan_with_another_word_of_its_width_is_skipped():
    content = paste_scan(draw_lines(*CLAUSES).replace("francs", "secret"), draw_lines(*CLAUSES), 842)
    assert "secret" not in extract_pdf_text(content).text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a short text layer under a scan counts as a stamp")
def test_short_ocr_text_under_its_scan_is_read():
    operators = draw_lines(*CLAUSES[:3])
    assert extract_pdf_text(paste_scan(operators, operators, 842)).text.splitlines() == CLAUSES[:3]


def test_short_lines_under_a_scan_of_a_signature_page_are_skipped_and_reported():
    text_operators = draw_lines(CLAUSES[0], "Price: 900 francs", "Signed: secret Ltd")
    scan_operators = draw_lines(CLAUSES[0], "Date: 3 March 2020", "Signed: Acme Holding")
    extraction = extract_pdf_text(paste_scan(text_operators, scan_operators, 842))
    assert "secret" not in extraction.text
    assert "scanned" in extraction.omissions


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a displaced line of OCR text counts as covered text")
def test_ocr_lines_that_are_displaced_from_their_scan_are_read():
    text_operators = "".join(
        draw_lines(clause, left=60 if index % 5 else 75, top=740 - 13 * index) for index, clause in enumerate(CLAUSES)
    )
    assert extract_pdf_text(paste_scan(text_operators, draw_lines(*CLAUSES), 842)).text.splitlines() == CLAUSES


def test_shapes_of_a_drawing_are_not_compared_with_one_another(monkeypatch):
    def count_comparisons(boxes, box):
        counts.append(len(boxes))
        return has_overlap(boxes, box)

    counts, has_overlap = [], pdf_visibility.has_overlap
    monkeypatch.setattr(pdf_visibility, "has_overlap", count_comparisons)
    monkeypatch.setattr(pdf_visibility, "MAXIMUM_PAIR_COUNT", 1000)
    shapes = "".join(f"{index % 500} {index // 500 * 9} 5 5 re f " for index in range(3000))
    page = draw_lines("Plan", "secret") + shapes + "55 722 60 14 re f"
    assert extract_pdf_text(create_pdf(page)).text == "Plan"
    assert sum(counts) <= 2 * 3000


@pytest.mark.parametrize(
    ("entries", "catalog_entries"),
    [
        ("/Subtype/Widget/FT/Tx/T(rent)/V(410)", "/AcroForm<</Fields[]/XFA[]>>"),
        ("/Subtype/Widget/FT/Tx/T(rent)/V(410)", ""),
        ("/Subtype/FreeText/IT/FreeTextTypeWriter", ""),
    ],
)
def test_filled_in_text_is_read(entries, catalog_entries):
    font = "/Resources<</Font<</C<</Type/Font/Subtype/Type1/BaseFont/Courier>>>>>>"
    content = create_pdf(
        draw_lines("Rent:"),
        page_entries=f"/Annots[<<{entries}/F 4/Rect[100 736 140 750]/AP<</N 3 0 R>>>>]",
        catalog_entries=catalog_entries,
        extra_object=format_stream(draw_lines("410", left=102), f"/Subtype/Form/BBox[100 736 140 750]{font}"),
    )
    assert extract_pdf_text(content).text == "Rent: 410"


@pytest.mark.parametrize(
    ("catalog_entries", "expected_text", "expected_kind"),
    [
        ("/NeedsRendering true/AcroForm<</Fields[]/XFA 3 0 R>>", "", "unsupported"),
        ("/Names<</EmbeddedFiles<</Names[(a)<</F(a.pdf)/EF<</F 3 0 R>>>>]>>>>", "Cover", "partly unsupported"),
    ],
)
def test_content_outside_the_pages_is_reported(catalog_entries, expected_text, expected_kind):
    content = create_pdf(draw_lines("Cover"), catalog_entries=catalog_entries, extra_object=format_stream("Rent", ""))
    extraction = extract_pdf_text(content)
    assert (extraction.text, list(extraction.omissions)) == (expected_text, [expected_kind])


def test_font_without_unicode_values_is_reported():
    content = create_pdf(draw_lines(r"\1\3\1\3")).replace(b"/WinAnsiEncoding", b"<</Differences[1/g7/g8/g9]>>")
    extraction = extract_pdf_text(content)
    assert (extraction.text, list(extraction.omissions)) == ("", ["possibly garbled"])


def test_letters_of_an_arabic_ligature_keep_their_order():
    content = create_word_file(format_paragraph("السلام", properties="<w:bidi/>"))
    assert extract_pdf_text(convert_with_libreoffice(content, "pdf", "test")).text == "السلام"


def test_icon_on_a_blank_page_is_no_scan():
    icon = "9 0 0 9 20 770 cm BI /W 1 /H 1 /CS /G /BPC 8 ID a EI"
    assert extract_pdf_text(create_pdf(draw_lines("Rent"), icon)).omissions == {}


def test_outline_of_a_glyph_strikes_nothing():
    outline = "0.3 w 60 739 m 60 749 67 749 67 739 c 60.5 743 m 62 744 64 744 66 743 c S"
    assert extract_pdf_text(create_pdf(draw_lines("each") + outline)).text == "each"
