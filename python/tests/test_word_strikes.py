"""In a rendered document, strike formatting removes only its own text."""

import pytest
from document_files import create_word_file, format_paragraph

from sparsemerge.documents.office import extract_office_text
from sparsemerge.documents.renderers import convert_with_libreoffice

STYLES = '<w:style w:type="character" w:styleId="Old"><w:name w:val="Old"/><w:rPr><w:strike/></w:rPr></w:style>'
BLACK_HIGHLIGHT = '<w:color w:val="000000"/><w:highlight w:val="black"/>'


def format_shape(left_points, top_points, width_points, height_points):
    style = (
        f"position:absolute;margin-left:{left_points}pt;margin-top:{top_points}pt;width:{width_points}pt;"
        f"height:{height_points}pt;z-index:5"
    )
    return f'<w:r><w:pict><v:rect style="{style}" fillcolor="black" stroked="f"/></w:pict></w:r>'


def format_redline(text, properties="<w:strike/>", shape=""):
    """Applies the run `properties` to the text between each pair of bars."""
    runs = [(part, properties * (index % 2)) for index, part in enumerate(text.split("|"))]
    return format_paragraph(*runs, *[shape] * bool(shape))


def check_redline(properties, file_format="docx"):
    lines = [
        "The |Seller|Buyer shall give notice|s| and pay the invoice within |30|45 days after delivery.",
        "The agent is |not liable for delay and is |not liable for any loss of profit.",
    ]
    body = format_paragraph(format_shape(0, 400, 10, 10)) + "".join(format_redline(line, properties) for line in lines)
    content = create_word_file(body, styles=STYLES)
    if file_format != "docx":
        content = convert_with_libreoffice(content, file_format, "test")
    assert extract_office_text(content).text.splitlines() == ["".join(line.split("|")[::2]) for line in lines]


@pytest.mark.parametrize("properties", ["<w:strike/>", "<w:dstrike/>", '<w:rStyle w:val="Old"/>'])
def test_words_beside_a_strike_are_read(properties):
    check_redline(properties)


@pytest.mark.parametrize("file_format", ["doc", "odt", "rtf"])
def test_words_beside_a_strike_are_read_in_a_converted_file(file_format):
    check_redline("<w:strike/>", file_format)


@pytest.mark.parametrize("box_points", [(0, 0, 300, 15), (0, 7, 300, 1)], ids=["box", "line"])
def test_covered_words_are_skipped_although_they_are_also_struck(box_points):
    body = format_redline("Rent is |secret 30|45.") + format_redline("secret |30|45", shape=format_shape(*box_points))
    assert extract_office_text(create_word_file(body)).text == "Rent is 45."


def test_strike_that_only_the_rendering_shows_is_skipped():
    """The markup's text includes the header row, because conditional table formatting is not resolved."""
    styles = (
        '<w:style w:type="table" w:styleId="Old"><w:name w:val="Old"/>'
        '<w:tblStylePr w:type="firstRow"><w:rPr><w:strike/></w:rPr></w:tblStylePr></w:style>'
    )
    rows = "".join(f"<w:tr><w:tc>{format_paragraph(text)}</w:tc></w:tr>" for text in ("secret", "Rent"))
    properties = '<w:tblPr><w:tblStyle w:val="Old"/><w:tblLook w:val="0020" w:firstRow="1"/></w:tblPr>'
    body = f'<w:tbl>{properties}<w:tblGrid><w:gridCol w:w="4000"/></w:tblGrid>{rows}</w:tbl>'
    content = create_word_file(body + format_paragraph(format_shape(0, 400, 10, 10)), styles=styles)
    assert extract_office_text(content).text == "Rent"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="illegible runs become the counterparts of visible words")
def test_words_beside_a_black_highlight_are_read():
    check_redline(BLACK_HIGHLIGHT)
