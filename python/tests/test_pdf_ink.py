"""Ink across a glyph makes its line doubtful. Underlines, borders and highlights do not."""

import contextlib
import io
import math

import pypdfium2
import pytest
from document_files import create_open_document, create_pdf, draw_lines, list_doubts

from sparsemerge.documents.html import extract_html_text
from sparsemerge.documents.pdf import extract_pdf_text
from sparsemerge.documents.renderers import convert_with_libreoffice, print_with_chromium

REDLINE = "The [Seller]Buyer gives notice[s] in [30]45 days[ under Exhibit X and/or any other], if it is [not ]late."
KEPT_LINE = draw_lines("Rent", top=780)
# From 120 to 156 points, on the baseline at 740.
SECRET = draw_lines("secret", left=120)


def draw_rule(left, right, middle=742.7, height=0.5):
    return f"{left} {middle - height / 2} {right - left} {height} re f "


def format_band(color, top_percent=40, bottom_percent=70):
    stops = f"transparent {top_percent}%,{color} {top_percent}%,{color} {bottom_percent}%,transparent {bottom_percent}%"
    return f"background:linear-gradient({stops})"


def print_redline(style):
    markup = REDLINE.replace("[", f'<span style="{style}">').replace("]", "</span>")
    return print_with_chromium(f'<body style="font:11px Arial;width:280px;print-color-adjust:exact">{markup}')


def export_redline(character):
    properties = f'style:text-line-through-style="solid" style:text-line-through-text="{character}"'
    style = f'<style:style style:name="S" style:family="text"><style:text-properties {properties}/></style:style>'
    body = REDLINE.replace("[", '<text:span text:style-name="S">').replace("]", "</text:span>")
    return convert_with_libreoffice(create_open_document(f"<text:p>{body}</text:p>", style), "pdf", "test")


def embed_page(content, rotation_degrees):
    """Returns a file that draws the first page of `content` as a rotated and scaled form XObject."""
    with contextlib.closing(pypdfium2.PdfDocument.new()) as document:
        form = pypdfium2.PdfDocument(content).page_as_xobject(0, document).as_pageobject()
        form.transform(pypdfium2.PdfMatrix().scale(0.9, 0.9).rotate(rotation_degrees).translate(900, 900))
        page = document.new_page(1800, 1800)
        page.set_cropbox(30, 70, 1790, 1750)
        page.insert_obj(form)
        page.gen_content()
        document.save(output := io.BytesIO())
    return output.getvalue()


@pytest.mark.parametrize(
    "operators",
    [
        pytest.param(SECRET + draw_rule(120, 156), id="strike"),
        pytest.param(draw_rule(118, 300) + SECRET, id="form rule"),
        pytest.param(SECRET + draw_rule(20, 570), id="table rule"),
        pytest.param(SECRET + "".join(draw_rule(left, left + 50) for left in (65, 115, 165)), id="cell borders"),
        pytest.param(SECRET + draw_rule(120, 156, 741.3), id="low"),
        pytest.param(SECRET + draw_rule(120, 156, 745), id="high"),
        pytest.param(f"1 0 0 rg {draw_rule(120, 156, 743.4, 5.6)} 0 g {SECRET}", id="thicker than the band"),
        pytest.param(SECRET + "0.8 G 0 w 120 743 m 156 743 l S", id="pale hairline"),
        pytest.param(SECRET + "1 g " + draw_rule(120, 156), id="white"),
        pytest.param(SECRET + "120 738 m 156 748 l S", id="diagonal"),
        pytest.param(SECRET + "".join(draw_rule(left, left + 1) for left in range(120, 156, 2)), id="dots"),
        pytest.param(SECRET + "".join(draw_rule(left, left + 3) for left in range(120, 157, 5)), id="dashes"),
        pytest.param(SECRET + "q 36 0 0 1 120 742.5 cm BI /W 1 /H 1 /CS /G /BPC 8 ID a EI Q", id="image"),
        pytest.param(
            f"120 743 m {''.join(f'{x} {743 + 2.5 * math.sin(x):.2f} l ' for x in range(121, 157))} S {SECRET}",
            id="wave",
        ),
    ],
)
def test_line_with_ink_is_doubtful_at_any_rotation(operators):
    content = create_pdf(KEPT_LINE + operators)
    for variant in (content, *(embed_page(content, rotation_degrees) for rotation_degrees in (0, 90, 180, 270))):
        extraction = extract_pdf_text(variant)
        assert (extraction.text, list_doubts(extraction)) == ("Rent\nsecret", [("ink", "secret")])


@pytest.mark.parametrize("character", ["i", ",", ".", "X"])
@pytest.mark.parametrize("strike", [draw_rule(120, 126), draw_lines("/", left=120), draw_lines("-", left=120)])
def test_single_struck_character_is_doubtful(character, strike):
    operators = KEPT_LINE + draw_lines(character, left=120) + strike + draw_lines("End", top=700)
    doubts = extract_pdf_text(create_pdf(operators)).doubts
    assert [(doubt.reason, character in doubt.passage) for doubt in doubts] == [("ink", True)]


def test_x_that_is_struck_with_x_is_doubtful():
    operators = draw_lines("Exhibit") + 2 * draw_lines("X", left=108)
    assert list_doubts(extract_pdf_text(create_pdf(operators))) == [("ink", "Exhibit X")]


@pytest.mark.parametrize(
    "operators",
    [
        *(SECRET + draw_lines(character * 6, left=120) for character in "/X-=#"),
        pytest.param(SECRET + draw_lines("______", left=120, top=744), id="raised underscores"),
        pytest.param("BT /C 10 Tf 120 740 Td [(secret) 3600 (//////)] TJ ET", id="one text object"),
    ],
)
def test_overprinted_text_is_doubtful(operators):
    doubts = extract_pdf_text(create_pdf(KEPT_LINE + operators)).doubts
    assert {doubt.reason for doubt in doubts} == {"ink"}
    assert set("secret") <= set("".join(doubt.passage for doubt in doubts))


@pytest.mark.parametrize(
    "annotation",
    [
        "/Subtype/Line/Rect[20 735 570 750]/L[20 743 570 743]",
        "/Subtype/Line/Rect[120 745 156 746]/L[120 745.4 156 745.4]",
        "/Subtype/Ink/Rect[115 735 160 750]/InkList[[120 742 135 744 156 743]]",
        "/Subtype/PolyLine/Rect[115 740 160 746]/Vertices[120 742 156 743]",
    ],
)
def test_text_under_a_pen_annotation_is_doubtful(annotation):
    extraction = extract_pdf_text(create_pdf(KEPT_LINE + SECRET, page_entries=f"/Annots[<<{annotation}>>]"))
    assert list_doubts(extraction) == [("ink", "secret")]


@pytest.mark.parametrize("is_annotation", [False, True])
@pytest.mark.parametrize("color", ["0 G", "1 G", "1 0 0 RG"])
@pytest.mark.parametrize(("width", "middle"), [(6, 743), (7, 744), (8, 744), (8, 745)])
def test_word_that_protrudes_below_an_opaque_stroke_is_doubtful(width, middle, color, is_annotation):
    stroke = f"{color} {width} w 120 {middle} m 156 {middle} l S"
    content = create_pdf(
        KEPT_LINE + SECRET + stroke * (not is_annotation),
        page_entries="/Annots[<</Subtype/Ink/Rect[115 735 160 750]/AP<</N 3 0 R>>>>]" * is_annotation,
        extra_object=f"<</Subtype/Form/BBox[115 735 160 750]/Length {len(stroke)}>>stream\n{stroke}\nendstream",
    )
    assert list_doubts(extract_pdf_text(content)) == [("ink", "secret")]


@pytest.mark.parametrize("subtype", ["Ink/InkList[[110 743 160 743]]", "Line/L[110 743 160 743]"])
def test_form_value_under_a_pen_annotation_is_doubtful(subtype):
    content = create_pdf(
        draw_lines("Tenant:"),
        page_entries=f"/Annots[3 0 R <</Subtype/{subtype}/Rect[108 738 162 748]>>]",
        catalog_entries="/AcroForm<</Fields[3 0 R]>>",
        extra_object="<</Subtype/Widget/FT/Tx/T(name)/V(secret)/DA(/Helv 10 Tf)/Rect[110 736 240 750]>>",
    )
    assert list_doubts(extract_pdf_text(content)) == [("ink", "secret")]


@pytest.mark.parametrize(
    "operators",
    [
        pytest.param(SECRET + draw_rule(120, 156, 738.8), id="underline"),
        pytest.param(SECRET + draw_rule(60, 300, 740), id="form rule on the baseline"),
        pytest.param(SECRET + draw_rule(118, 300, 747), id="signature rule above a name"),
        pytest.param(SECRET + "135 700 0.5 80 re f", id="column border"),
        pytest.param("1 1 0 rg 118 737 40 12 re f 0 g " + SECRET, id="highlight"),
        pytest.param(SECRET + f"q 0 0 9 9 re W n {draw_rule(120, 400)} Q", id="clipped rule"),
        pytest.param(f"q .6 g BT /C 110 Tf .707 .707 -.707 .707 130 700 Tm (XX) Tj ET Q {SECRET}", id="watermark"),
        pytest.param(draw_lines("[ ] Yes") + draw_lines("X", left=66), id="check box"),
        pytest.param(draw_lines("_________") + draw_lines("X secret"), id="blank"),
        pytest.param(draw_lines("XXXX") + "1 g 58 736 30 13 re f 0 g " + draw_lines("Acme"), id="covered placeholder"),
    ],
)
def test_ink_beside_the_glyphs_is_not_doubtful(operators):
    extraction = extract_pdf_text(create_pdf(KEPT_LINE + operators))
    assert ("Rent" in extraction.text, extraction.doubts) == (True, ())


def test_doubt_has_its_page_number_unless_its_line_is_not_read():
    page_number = draw_lines("2", left=295, top=30) + draw_rule(290, 310, 32.7)
    assert not extract_pdf_text(create_pdf(KEPT_LINE, SECRET + page_number)).doubts
    assert extract_pdf_text(create_pdf("", SECRET + draw_rule(120, 156))).doubts == (("ink", "secret", 2),)


@pytest.mark.parametrize("character", "/X")
def test_strike_of_characters_from_libreoffice_is_doubtful(character):
    assert {doubt.reason for doubt in extract_pdf_text(export_redline(character)).doubts} == {"ink"}


@pytest.mark.parametrize(
    "style",
    [
        "text-decoration:line-through wavy",
        "text-decoration:line-through dotted",
        "background:linear-gradient(pink 50%,red 50%,red 58%,pink 58%);border-radius:4px",
        format_band("red"),
        format_band("red", 45, 80),
        format_band("red", 30, 78),
        format_band("#f004"),
    ],
)
def test_each_line_of_a_printed_redline_is_doubtful(style):
    extraction = extract_pdf_text(print_redline(style))
    assert list_doubts(extraction) == [("ink", line) for line in extraction.text.splitlines()]


@pytest.mark.parametrize(("size_pixels", "large_size_pixels"), [(10, 60), (12, 24), (16, 32), (16, 48), (16, 24)])
def test_larger_word_whose_strike_runs_along_its_top_is_doubtful(size_pixels, large_size_pixels):
    word = f'<s><span style="font-size:{large_size_pixels}px">SECRET</span></s>'
    markup = f'<body style="font:{size_pixels}px Arial">Rent {word} due'
    assert list_doubts(extract_pdf_text(print_with_chromium(markup))) == [("ink", "Rent SECRET due")]


def test_comma_under_a_thick_wave_is_doubtful():
    markup = '<body style="font:11px Arial">Rent <span style="text-decoration:line-through wavy 3px">,</span> due'
    assert list_doubts(extract_pdf_text(print_with_chromium(markup))) == [("ink", "Rent , due")]


@pytest.mark.parametrize(
    "style", ["text-decoration:underline wavy", "background:yellow", "border:1px solid;border-radius:6px;padding:0 4px"]
)
def test_other_decorations_are_not_doubtful(style):
    extraction = extract_pdf_text(print_redline(f"line-height:2;font-size:14px;{style}"))
    assert ("".join(extraction.text.split()), extraction.doubts) == (
        REDLINE.translate(str.maketrans("", "", "[] ")),
        (),
    )


def print_overlapping_text(lower_text, lower_style, upper_text, upper_style):
    sheet = "body{display:grid;place-items:center;print-color-adjust:exact} p{grid-area:1/1;font-family:DejaVu Sans}"
    markup = f"<style>{sheet}</style><p style='{lower_style}'>{lower_text}<p style='{upper_style}'>{upper_text}"
    return print_with_chromium(f"<!doctype html>{markup}")


@pytest.mark.parametrize(("text_color", "block_color"), [("rgba(0,0,0,.87)", "white"), ("black", "black")])
def test_text_under_block_characters_is_skipped(text_color, block_color):
    content = print_overlapping_text("secret price", f"color:{text_color}", "██", f"font-size:96px;color:{block_color}")
    assert not extract_pdf_text(content).text


@pytest.mark.parametrize("character", "■●◆◼★")
def test_white_text_on_a_large_character_is_read(character):
    content = print_overlapping_text(character, "font-size:140px;color:rgba(0,0,0,.87)", "25%", "color:white")
    assert "25%" in extract_pdf_text(content).text


@pytest.mark.parametrize(("check_box", "mark"), [("☐", "■"), ("□", "●"), ("○", "●")])
def test_mark_in_a_check_box_is_read(check_box, mark):
    extraction = extract_pdf_text(print_overlapping_text(check_box, "font-size:20px", mark, "font-size:11px"))
    assert mark in extraction.text
    assert not extraction.omissions


def test_bullet_at_the_center_of_a_watermark_letter_is_read():
    assert "●" in extract_pdf_text(print_overlapping_text("D", "font-size:96px;color:silver", "●", "")).text


@pytest.mark.parametrize("style", ["color:transparent", "background:black"])
def test_hidden_text_with_a_blurred_shadow_is_skipped(style):
    clause = 15 * "The tenant shall pay the rent. "
    markup = f'{clause}<span style="text-shadow:1px 1px 8px black;{style}">secret</span> due'
    extraction = extract_pdf_text(print_with_chromium(f'<body style="print-color-adjust:exact">{markup}'))
    assert (extraction.text.split(), list(extraction.omissions)) == (f"{clause} due".split(), ["partly redacted"])


SHADOWED_PAGE = '<body style="print-color-adjust:exact"><p>Rent<p style="text-shadow:1px 1px 2px gray">is due'


def test_web_page_with_a_blurred_shadow_is_read():
    assert extract_html_text(f"{SHADOWED_PAGE}<details></details>").text.split()[:3] == ["Rent", "is", "due"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PDFium drops the copy after the transparent shadow")
def test_pdf_text_with_a_blurred_shadow_is_read():
    assert extract_pdf_text(print_with_chromium(SHADOWED_PAGE)).text.split() == ["Rent", "is", "due"]


def test_transparent_image_of_text_before_a_stamp_is_a_scan():
    lines = 30 * "The tenant shall pay the rent.<br>"
    markup = f'<div style="filter:blur(.3px);height:900px;border:1px solid">{lines}</div>ACME 0001'
    assert "scanned" in extract_pdf_text(print_with_chromium(markup)).omissions
