"""What a PDF page does not display is left out, and what it displays is read or reported."""

import io

import pypdfium2
import pytest
from document_files import create_pdf, create_word_file, draw_lines, format_paragraph, list_doubts

from sparsemerge.documents import pdf_visibility
from sparsemerge.documents.pdf import extract_pdf_text
from sparsemerge.documents.renderers import convert_with_libreoffice

CLAUSES = [f"{index} The tenant shall pay the rent of {index * 137} francs to the landlord" for index in range(45)]


def format_stream(content, entries):
    return f"<<{entries}/Length {len(content)}>>stream\n{content}\nendstream"


@pytest.mark.parametrize(
    ("operators", "expected_doubts"),
    [
        ("/G gs 1 1 0 RG 10 w 84 743 m 120 743 l S", []),
        ("/G gs 1 1 0 rg 84 738 36 10 re f", []),
        ("/G gs 1 0 0 RG 1 w 84 743 m 120 743 l S", [("ink", "Pay secret francs")]),
        ("/G gs 1 0 0 RG 0.1 0 0 0.1 0 0 cm 10 w 840 7430 m 1200 7430 l S", [("ink", "Pay secret francs")]),
    ],
)
def test_only_a_wide_stroke_is_a_highlight(operators, expected_doubts):
    resources = "/Resources<</ExtGState<</G<</BM/Multiply>>>>>>"
    annotation = "/Subtype/Ink/Rect[80 735 125 750]/InkList[[84 743 120 743]]/AP<</N 3 0 R>>"
    content = create_pdf(
        draw_lines("Pay secret francs"),
        page_entries=f"/Annots[<<{annotation}>>]",
        extra_object=format_stream(operators, f"/Subtype/Form/BBox[80 735 125 750]{resources}"),
    )
    extraction = extract_pdf_text(content)
    assert (extraction.text, list_doubts(extraction)) == ("Pay secret francs", expected_doubts)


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


@pytest.mark.parametrize("line_count", [3, 45])
@pytest.mark.parametrize(("render_mode", "expected_reason"), [(0, "covered"), (3, "ocr")])
def test_text_under_a_scan_is_doubtful_because_a_word_may_differ(line_count, render_mode, expected_reason):
    lines = [clause.replace("francs", "secret") for clause in CLAUSES[:line_count]]
    content = paste_scan(f"{render_mode} Tr {draw_lines(*lines)}", draw_lines(*CLAUSES[:line_count]), 842)
    extraction = extract_pdf_text(content)
    assert extraction.text.splitlines() == lines
    assert list_doubts(extraction) == [(expected_reason, line) for line in lines]


def test_only_the_lines_under_a_pasted_image_are_doubtful():
    content = paste_scan(draw_lines(*CLAUSES), draw_lines(*(clause.upper() for clause in CLAUSES)), 607)
    assert list_doubts(extract_pdf_text(content)) == [("covered", clause) for clause in CLAUSES[11:]]


@pytest.mark.parametrize("render_mode", [0, 3])
def test_word_that_a_scan_blacks_out_is_skipped(render_mode):
    content = paste_scan(
        f"{render_mode} Tr {draw_lines('Pay secret francs')}",
        draw_lines("Pay secret francs") + "82 736 40 14 re f",
        842,
    )
    assert extract_pdf_text(content).text == "Pay francs"


def test_shapes_of_a_drawing_are_not_compared_with_one_another(monkeypatch):
    def count_comparisons(boxes, box):
        counts.append(len(boxes))
        return has_overlap(boxes, box)

    counts, has_overlap = [], pdf_visibility.has_overlap
    monkeypatch.setattr(pdf_visibility, "has_overlap", count_comparisons)
    shapes = "".join(f"{index % 500} {index // 500 * 9} 5 5 re f " for index in range(3000))
    page = draw_lines("Plan", "secret") + shapes + "55 722 60 14 re f"
    assert extract_pdf_text(create_pdf(page)).text == "Plan"
    assert sum(counts) <= 2 * 3001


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
