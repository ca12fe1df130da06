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


@pytest.mark.parametrize(
    "operators",
    [
        "1 1 0.6 rg 50 690 200 30 re f {secret} 0 g {visible}",
        "0.8 g 50 690 200 30 re f 0.75 g {secret} 0 g {visible}",
        "{visible} {secret} 10 0 0 10 0 0 cm 1.4 w 5 70.3 m 12 70.3 l S",
        "0.93 g {secret} 0 g {visible}",
        "q 1 0 0 1 0 40 cm {secret} Q 1 g 50 730 200 30 re f 0 g {visible}",
        "{visible} 0 0 m 595 0 l 595 842 l h W n 1 0 0 1 0 40 cm {secret}",
        "q 9 0 0 9 0 0 cm BI /W 1 /H 1 /CS /G /BPC 8 ID a EI Q {visible} 3 Tr {secret}",
    ],
)
def test_text_that_leaves_no_mark_is_skipped(operators):
    page = operators.format(secret=draw_lines("secret", top=700), visible=draw_lines(VISIBLE_TEXT))
    for rotation in (0, 90):
        assert extract_pdf_text(create_pdf(page, page_entries=f"/Rotate {rotation}")).text == VISIBLE_TEXT
    assert extract_pdf_text(create_pdf(f"0 0.6 -0.6 0 595 0 cm {page}")).text == VISIBLE_TEXT


def test_one_white_glyph_among_many_objects_is_skipped():
    glyphs = [
        draw_lines("ab"[index % 2], left=60 + index % 80 * 6, top=740 - index // 80 * 11) for index in range(4800)
    ]
    glyphs[4323] = f"1 g {glyphs[4323].replace('(b)', '(5)')} 0 g "
    text = extract_pdf_text(create_pdf("".join(glyphs))).text
    assert (text.count("5"), len("".join(text.split()))) == (0, 4799)
