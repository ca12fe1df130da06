import pytest
from document_files import create_pdf, draw_lines

from sparsemerge.documents.pdf import extract_pdf_text

VISIBLE_TEXT = "The parties agree."


@pytest.mark.parametrize(
    ("path", "top"),
    [("0 0 5 5 re", 700), ("0 0 5 5 re", 740), ("0 0 0 0 re", 700), ("0 0 m 595 0 l 595 842 l h", 700)],
)
def test_text_outside_its_clipping_path_is_skipped(path, top):
    operators = f"{draw_lines(VISIBLE_TEXT)} q {path} W n {draw_lines('secret', top=top)} Q"
    extraction = extract_pdf_text(create_pdf(operators))
    assert extraction.text == VISIBLE_TEXT
    assert extraction.omissions["partly redacted"].startswith("6 ")


@pytest.mark.parametrize("path", ["50 730 200 30 re", "0 0 m 0 842 l 595 842 l h"])
def test_text_inside_its_clipping_path_is_kept(path):
    extraction = extract_pdf_text(create_pdf(f"{path} W n {draw_lines(VISIBLE_TEXT)}"))
    assert (extraction.text, extraction.omissions) == (VISIBLE_TEXT, {})


def test_partly_clipped_glyphs_are_kept():
    """Only the period is wholly below the clipping path."""
    assert extract_pdf_text(create_pdf(f"50 743 200 30 re W n {draw_lines(VISIBLE_TEXT)}")).text == VISIBLE_TEXT[:-1]
