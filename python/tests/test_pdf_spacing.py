"""Letters with expanded spacing are read as words. Where they may be separate items, that is reported."""

import pytest
from document_files import create_pdf, create_word_file, draw_lines, format_paragraph

from sparsemerge.documents.pdf import extract_pdf_text, read_characters
from sparsemerge.documents.renderers import convert_with_libreoffice, print_with_chromium

CLAUSE = (
    "The Buyer shall pay a fee of $1,000.00 within 45 days (a) if I give official notice of a WAIVER, or else Tax. "
)


def draw_spaced_glyphs(text, gap_points, top=740):
    """Returns PDF operators that position each glyph of `text`, and draw no spaces."""
    items = (f"{'-600' if character == ' ' else f'({character})'} {-100 * gap_points}" for character in text)
    return f"BT /C 10 Tf 60 {top} Td [{' '.join(items)}] TJ ET "


@pytest.mark.parametrize("spacing_points", [2, 5])
@pytest.mark.parametrize("properties", ["", "<w:i/>"])
def test_expanded_text_from_libreoffice_is_read_as_words(spacing_points, properties):
    run = (2 * CLAUSE, f'{properties}<w:spacing w:val="{20 * spacing_points}"/>')
    body = format_paragraph(CLAUSE, run, CLAUSE, properties='<w:jc w:val="both"/>')
    extraction = extract_pdf_text(content := convert_with_libreoffice(create_word_file(body), "pdf", "test"))
    assert (extraction.text.split(), extraction.omissions) == (4 * CLAUSE.split(), {})
    assert next(read_characters(content))[0].split() == 4 * CLAUSE.split()


@pytest.mark.parametrize("font", ["15px Arial", "italic 13px Times New Roman"])
def test_expanded_text_from_chromium_is_read_as_words(font):
    markup = f'<body style="font:{font}">{CLAUSE}<span style="letter-spacing:2pt">{2 * CLAUSE}</span>{CLAUSE}'
    extraction = extract_pdf_text(print_with_chromium(markup))
    assert (extraction.text.split(), extraction.omissions) == (4 * CLAUSE.split(), {})


def test_expanded_heading_is_read_as_a_word():
    operators = draw_spaced_glyphs("WITNESSETH", 4) + draw_lines("The parties agree.", top=727)
    assert extract_pdf_text(create_pdf(operators)).text == "WITNESSETH\nThe parties agree."


def test_expanded_words_need_no_drawn_spaces():
    assert extract_pdf_text(create_pdf(draw_spaced_glyphs("DEED OF A SALE", 4))).text == "DEED OF A SALE"


def test_drawn_spaces_between_letters_remain():
    operators = draw_spaced_glyphs("WITNESSETH", 6) + draw_lines("Lots A B C D", top=727)
    assert extract_pdf_text(create_pdf(operators)).text == "WITNESSETH\nLots A B C D"


def test_joined_letters_that_may_be_narrow_table_cells_are_reported():
    extraction = extract_pdf_text(create_pdf(draw_lines("The votes", top=753) + draw_spaced_glyphs("YNNY", 6)))
    assert list(extraction.omissions) == ["possibly garbled"]


@pytest.mark.parametrize(("text", "gap_points"), [("12345", 5), ("SMTWTFS", 10), ("NO", 5), ("NOT", 5)])
def test_glyphs_that_may_be_table_cells_stay_separate_and_are_reported(text, gap_points):
    extraction = extract_pdf_text(create_pdf(draw_lines("The rent", top=753) + draw_spaced_glyphs(text, gap_points)))
    assert (extraction.text, list(extraction.omissions)) == (f"The rent\n{' '.join(text)}", ["possibly garbled"])


def test_table_row_with_wide_cells_is_not_reported():
    extraction = extract_pdf_text(create_pdf(draw_lines("The rent", top=753) + draw_spaced_glyphs("ABCDE", 30)))
    assert (extraction.text, extraction.omissions) == ("The rent\nA B C D E", {})


@pytest.mark.parametrize(
    "cells",
    [
        "YNNY",
        pytest.param(
            "YNNYN",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="an expanded word has that geometry"),
        ),
    ],
)
def test_letters_in_narrow_table_cells_stay_separate(cells):
    operators = draw_lines("The votes", top=753) + draw_spaced_glyphs(cells, 6)
    assert " ".join(cells) in extract_pdf_text(create_pdf(operators)).text


def test_digits_in_table_cells_with_the_spacing_of_a_heading_stay_separate():
    operators = draw_spaced_glyphs("RENT SCHEDULE", 4).replace("10 Tf", "12 Tf")
    operators += draw_spaced_glyphs("5678", 4, top=727)
    assert extract_pdf_text(create_pdf(operators + draw_lines("End", top=714))).text == "RENT SCHEDULE\n5 6 7 8\nEnd"


def test_words_whose_gaps_equal_the_spacing_of_a_heading_stay_separate():
    heading, date = "MUTUAL CONFIDENTIALITY AND LICENSE AGREEMENT", "Dated as of 1 May 2024"
    markup = f'<h2 style="letter-spacing:.32em">{heading}</h2><p style="letter-spacing:.02em">{date}'
    text = extract_pdf_text(print_with_chromium(f'<body style="font:15px Arial">{markup}')).text
    assert text.split() == f"{heading} {date}".split()


def test_words_of_one_letter_with_the_spacing_of_a_heading_stay_separate():
    line = "BT /C 10 Tf 60 727 Td [(is) -400 (a) -400 (U) -400 (S) -400 (citizen)] TJ ET "
    operators = draw_spaced_glyphs("RENT SCHEDULE", 4) + line
    assert extract_pdf_text(create_pdf(operators)).text == "RENT SCHEDULE\nis a U S citizen"


def test_digits_in_table_cells_with_the_size_and_spacing_of_a_heading_stay_separate():
    operators = draw_spaced_glyphs("RENT SCHEDULE", 4) + draw_spaced_glyphs("5678", 4, top=727)
    assert "5 6 7 8" in extract_pdf_text(create_pdf(operators + draw_lines("End", top=714))).text
