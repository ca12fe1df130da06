"""The dashes and slashes of a form do not strike the value that is typed over them."""

import pytest
from document_files import create_pdf, draw_lines

from sparsemerge.documents.pdf import extract_pdf_text


@pytest.mark.parametrize(
    ("blank", "value"), [("-" * 30, "Five thousand"), ("   -  -", "123456789"), ("  /  /", "15062031")]
)
def test_value_over_the_blank_of_a_form_is_read(blank, value):
    extraction = extract_pdf_text(
        create_pdf(draw_lines("Tenant") + draw_lines(blank, left=120) + draw_lines(value, left=122))
    )
    assert (value in extraction.text, extraction.omissions) == (True, {})


def test_x_that_selects_an_option_removes_no_letter():
    extraction = extract_pdf_text(create_pdf(draw_lines("Sex: M F") + draw_lines("X", left=91)))
    assert sorted(extraction.text.replace(" ", "")) == sorted("Sex:MFX")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a strike of one letter has the same operators")
def test_x_at_the_origin_of_an_option_removes_no_letter():
    assert "M" in extract_pdf_text(create_pdf(draw_lines("Sex: M F") + draw_lines("X", left=90))).text
