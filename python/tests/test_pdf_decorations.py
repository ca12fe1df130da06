"""Strikes of characters, waves, dots and backgrounds remove their text. Other decorations remove nothing."""

import contextlib
import io
import math

import pypdfium2
import pytest
from document_files import create_open_document, create_pdf, draw_lines

from sparsemerge.documents.pdf import extract_pdf_text, read_characters
from sparsemerge.documents.renderers import convert_with_libreoffice, print_with_chromium

REDLINE = "The [Seller]Buyer gives notice[s] in [30]45 days[ under Exhibit X and/or any other], if it is [not ]late."
UNSTRUCK_TEXT = "The Buyer gives notice in 45 days , if it is late."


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


def assert_struck_text_is_skipped(content):
    for variant in (content, *(embed_page(content, rotation_degrees) for rotation_degrees in (0, 90, 180, 270))):
        extraction = extract_pdf_text(variant)
        assert (" ".join(extraction.text.split()), list(extraction.omissions)) == (UNSTRUCK_TEXT, ["partly redacted"])


@pytest.mark.parametrize("character", "/X")
def test_strike_of_characters_keeps_the_adjacent_text(character):
    assert_struck_text_is_skipped(export_redline(character))


@pytest.mark.parametrize("character", "/X")
def test_strike_of_characters_is_formatting_of_a_word_processor_file(character):
    characters, hidden_indices, struck_indices = read_characters(export_redline(character))
    assert "".join(characters.split()) == REDLINE.translate(str.maketrans("", "", "[] "))
    assert "".join(characters[index] for index in sorted(struck_indices)) == "Sellers30underExhibitXand/oranyothernot"
    assert hidden_indices == struck_indices


@pytest.mark.parametrize(
    "style",
    [
        "text-decoration:line-through wavy",
        "text-decoration:line-through wavy 2px",
        "background:linear-gradient(transparent 50%,red 50%,red 58%,transparent 58%)",
        "background:linear-gradient(pink 50%,red 50%,red 58%,pink 58%);border-radius:4px",
    ],
)
def test_patterned_strike_keeps_the_adjacent_text(style):
    assert_struck_text_is_skipped(print_redline(style))


@pytest.mark.parametrize(
    "operators",
    [
        pytest.param(draw_lines("------", left=90), id="hyphens"),
        pytest.param("".join(draw_lines("/", left=left) for left in range(90, 126, 6)), id="separate slashes"),
        pytest.param(
            f"90 743 m {''.join(f'{left} {743 + 2.5 * math.sin(left):.2f} l ' for left in range(91, 127))} S ",
            id="stroked wave",
        ),
    ],
)
def test_decorative_strike_can_precede_its_text(operators):
    assert extract_pdf_text(create_pdf(operators + draw_lines("Rent secret due"))).text == "Rent due"


def test_clipped_hatching_is_not_rendered_and_removes_nothing(monkeypatch):
    monkeypatch.delattr("sparsemerge.documents.pdf_strikes._render_area")
    hatching = "".join(f"{left} 741 m {left + 6} 745 l S " for left in range(60, 130, 4))
    operators = f"q 0.9 G 0.2 w 0 0 m 590 800 l 0 840 l h W n {hatching} Q {draw_lines('Rent is due')}"
    assert extract_pdf_text(create_pdf(operators)).text == "Rent is due"


@pytest.mark.parametrize(
    "style",
    [
        "text-decoration:underline wavy",
        "text-decoration:overline wavy",
        "background:linear-gradient(transparent 55%,yellow 55%)",
        "background:linear-gradient(white,orange,white)",
        "background:repeating-linear-gradient(45deg,white 0 2px,silver 2px 4px)",
        "background:linear-gradient(transparent 50%,#ff8 50%,#ff8 85%,transparent 85%)",
        "background:linear-gradient(white,#ccc,white)",
        "border:1px solid;border-radius:6px",
        "text-shadow:1px 1px 2px gray",
    ],
)
def test_other_decorations_remove_nothing(style):
    text = extract_pdf_text(print_redline(f"font-size:16px;{style}")).text
    assert text.split() == REDLINE.replace("[", "").replace("]", "").split()


@pytest.mark.parametrize(
    ("operators", "expected"),
    [
        pytest.param(draw_lines("[ ] Yes") + draw_lines("X", left=66), "X", id="check box"),
        pytest.param(draw_lines("___ Yes") + draw_lines("X"), "X", id="blank"),
        pytest.param(draw_lines("a = b") + draw_lines("/", left=72), "=", id="negation"),
        pytest.param(draw_lines("XXXX") + "1 g 58 736 30 13 re f 0 g " + draw_lines("Acme"), "Acme", id="placeholder"),
        pytest.param(draw_lines("Acme") + "1 g 58 736 30 13 re f 0 g " + draw_lines("XXXX"), "XXXX", id="redaction"),
    ],
)
def test_other_overprinted_characters_are_read(operators, expected):
    assert expected in extract_pdf_text(create_pdf(operators)).text


def print_overlapping_text(lower_text, lower_style, upper_text, upper_style):
    sheet = "body{display:grid;place-items:center;print-color-adjust:exact} p{grid-area:1/1;font-family:DejaVu Sans}"
    markup = f"<style>{sheet}</style><p style='{lower_style}'>{lower_text}<p style='{upper_style}'>{upper_text}"
    return print_with_chromium(f"<!doctype html>{markup}")


@pytest.mark.parametrize(("text_color", "block_color"), [("rgba(0,0,0,.87)", "white"), ("black", "black")])
def test_text_under_block_characters_is_skipped(text_color, block_color):
    content = print_overlapping_text("secret price", f"color:{text_color}", "██", f"font-size:96px;color:{block_color}")
    assert not extract_pdf_text(content).text


@pytest.mark.parametrize(
    "character",
    [
        "■",
        "●",
        pytest.param("◆", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="not in SHAPE_CODES")),
    ],
)
def test_white_text_on_a_large_character_is_read(character):
    content = print_overlapping_text(character, "font-size:140px;color:rgba(0,0,0,.87)", "25%", "color:white")
    assert "25%" in extract_pdf_text(content).text


@pytest.mark.parametrize(("check_box", "mark"), [("☐", "■"), ("□", "●"), ("○", "●")])
def test_mark_in_a_check_box_is_read(check_box, mark):
    extraction = extract_pdf_text(print_overlapping_text(check_box, "font-size:20px", mark, "font-size:11px"))
    assert mark in extraction.text
    assert not extraction.omissions


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the bullet counts as a cover of the watermark")
def test_bullet_at_the_center_of_a_watermark_letter_is_read():
    assert "●" in extract_pdf_text(print_overlapping_text("D", "font-size:96px;color:silver", "●", "")).text


def test_small_text_under_a_thick_wave_is_skipped():
    markup = '<body style="font:10px Arial">Rent <span style="text-decoration:line-through wavy 3px">secret</span> due'
    assert extract_pdf_text(print_with_chromium(markup)).text == "Rent due"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the part of the wave is higher than it is wide")
def test_comma_under_a_thick_wave_is_skipped():
    markup = '<body style="font:11px Arial">Rent <span style="text-decoration:line-through wavy 3px">,</span> due'
    assert extract_pdf_text(print_with_chromium(markup)).text == "Rent due"


@pytest.mark.parametrize(
    "style",
    [
        "color:transparent",
        "background:black",
        "text-decoration:line-through",
    ],
)
def test_hidden_text_with_a_blurred_shadow_is_skipped(style):
    clause = 9 * "The tenant shall pay the rent. "
    markup = f'{clause}<span style="text-shadow:1px 1px 8px black;{style}">secret</span> due'
    extraction = extract_pdf_text(print_with_chromium(f'<body style="print-color-adjust:exact">{markup}'))
    assert (extraction.text.split(), list(extraction.omissions)) == (f"{clause} due".split(), ["partly redacted"])


def test_text_under_a_decoration_beyond_the_rendering_limit_is_skipped(monkeypatch):
    monkeypatch.setattr("sparsemerge.documents.pdf_strikes.MAXIMUM_OBJECT_VISIT_COUNT", 0, raising=False)
    monkeypatch.delattr("sparsemerge.documents.pdf_strikes._render_area")
    assert_struck_text_is_skipped(print_redline("text-decoration:line-through wavy"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a strike can have the same operators")
@pytest.mark.parametrize(
    "operators",
    [
        pytest.param("90 740 m 94 747 l 99 741 l 104 745 l 110 741 l 116 745 l 121 741 l 126 744 l S", id="signature"),
        pytest.param("40 742 200 0.5 re f", id="signature line"),
        pytest.param(draw_lines("------", left=90), id="filled blank of dashes"),
    ],
)
def test_name_under_a_signature_or_its_line_is_read(operators):
    assert "Miller" in extract_pdf_text(create_pdf(draw_lines("Miller", left=90) + operators)).text


def test_underlined_text_with_a_blurred_shadow_is_read():
    markup = '<body style="print-color-adjust:exact"><p>Rent<p><u style="text-shadow:1px 1px 2px gray">is<br>due</u>'
    extraction = extract_pdf_text(print_with_chromium(markup))
    assert (extraction.text.split(), extraction.omissions) == (["Rent", "is", "due"], {})


def test_transparent_image_of_text_before_a_stamp_is_a_scan():
    lines = 30 * "The tenant shall pay the rent.<br>"
    markup = f'<div style="filter:blur(.3px);height:900px;border:1px solid">{lines}</div>ACME 0001'
    assert "scanned" in extract_pdf_text(print_with_chromium(markup)).omissions


def format_band(color, top_percent=40, bottom_percent=70):
    stops = f"transparent {top_percent}%,{color} {top_percent}%,{color} {bottom_percent}%,transparent {bottom_percent}%"
    return f"background:linear-gradient({stops})"


def test_text_under_a_thick_gradient_strike_is_skipped():
    style = "background:linear-gradient(transparent 40%,red 40%,red 70%,transparent 70%)"
    assert_struck_text_is_skipped(print_redline(style))


@pytest.mark.parametrize(
    ("paragraph_style", "band_style", "is_struck"),
    [
        ("color:#333", format_band("blue"), True),
        ("color:white;background:black", format_band("white"), True),
        ("color:white;background:black", format_band("navy"), False),
        ("color:black", format_band("yellow"), False),
        ("color:#555", format_band("lime"), False),
        ("color:black", format_band("red", 50, 85), False),
        pytest.param(
            "color:black",
            format_band("red", 45, 80),
            True,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="a highlight also reaches the baseline"),
        ),
    ],
)
def test_contrast_and_elevation_distinguish_a_strike_from_a_highlight(paragraph_style, band_style, is_struck):
    markup = f'<p style="{paragraph_style}">Rent <span style="{band_style}">is not</span> due'
    text = extract_pdf_text(
        print_with_chromium(f'<body style="font:16px Arial;print-color-adjust:exact">{markup}')
    ).text
    assert text == ("Rent due" if is_struck else "Rent is not due")
