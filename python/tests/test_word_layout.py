"""Text of a Word file that is computed or clipped when the file is displayed."""

import pytest
from document_files import OPEN_XML, create_word_file, format_paragraph, list_doubts

from sparsemerge.documents.office import extract_office_text

OVERFLOWING_PARAGRAPHS = format_paragraph("Rent is 4.5 million.") + "<w:p/>" * 4 + format_paragraph("secret 7")


def format_text_box(content, top_points=100):
    style = f"position:absolute;margin-left:0;margin-top:{top_points}pt;width:200pt;height:40pt"
    box = f"<v:textbox><w:txbxContent>{content}</w:txbxContent></v:textbox>"
    return format_paragraph(f'<w:r><w:pict><v:rect style="{style}">{box}</v:rect></w:pict></w:r>')


def format_table(content, height_rule="exact"):
    row = f'<w:trPr><w:trHeight w:val="800" w:hRule="{height_rule}"/></w:trPr><w:tc>{content}</w:tc>'
    return f'<w:tbl><w:tblGrid><w:gridCol w:w="4000"/></w:tblGrid><w:tr>{row}</w:tr></w:tbl><w:p/>'


def format_field(instruction, data=""):
    begin = f'<w:fldChar w:fldCharType="begin"><w:ffData>{data}</w:ffData></w:fldChar>'
    return f'<w:r>{begin}<w:instrText>{instruction}</w:instrText><w:fldChar w:fldCharType="end"/></w:r>'


def read_body(body):
    return extract_office_text(create_word_file(body))


@pytest.mark.parametrize("format_container", [format_text_box, format_table])
def test_overflow_is_doubtful(format_container):
    extraction = read_body(format_container(OVERFLOWING_PARAGRAPHS) + format_paragraph("Pay in 7 days."))
    assert list_doubts(extraction) == [("covered", "Rent is 4.5 million. secret 7")]


def test_row_with_a_minimum_height_is_read_whole():
    assert read_body(format_table(OVERFLOWING_PARAGRAPHS, "atLeast")).text == "Rent is 4.5 million.\nsecret 7"


@pytest.mark.parametrize("format_container", [format_text_box, format_table])
def test_text_that_fits_is_read_whole_in_any_script(format_container):
    directions = {"किराया प्रति माह": 0, "الإيجار لا يتغير": 1, "שכר דירה 5": 1, "每月租金": 0, "0 office 1.2": 0}
    for text, direction in directions.items():
        paragraph = format_paragraph(text, properties=f'<w:bidi w:val="{direction}"/>')
        extraction = read_body(format_container(paragraph))
        assert (extraction.text, extraction.doubts) == (text, ())


def test_text_box_outside_the_page_is_doubtful():
    body = format_paragraph("Rent") + format_text_box(format_paragraph("secret"), top_points=-800)
    assert list_doubts(read_body(body)) == [("covered", "secret")]


def test_text_under_a_wrapped_drawing_is_doubtful():
    """The lines of a text box do not wrap around a drawing."""
    style = "position:absolute;margin-left:0;margin-top:70pt;width:220pt;height:80pt;z-index:5"
    wrap = '<wrap xmlns="urn:schemas-microsoft-com:office:word" type="square"/>'
    cover = format_paragraph(f'<w:r><w:pict><v:rect style="{style}" fillcolor="black">{wrap}</v:rect></w:pict></w:r>')
    extraction = read_body(format_text_box(format_paragraph("secret")) + cover + format_paragraph("Rent"))
    assert list_doubts(extraction) == [("covered", "secret")]


@pytest.mark.parametrize(
    ("instruction", "expected"),
    [
        ("AUTONUM", "1. 1. 2. 1. 2."),
        (r"AUTONUM \* ROMAN \s :", "I: I: II: I: II:"),
        (r"AUTONUMLGL \e", "1 1.1 1.2 1.2.1 2"),
        ("AUTONUMOUT", "I. A. B. 1. II."),
    ],
)
def test_automatic_number_fields_follow_the_heading_levels(instruction, expected):
    for field in (format_field(instruction), f'<w:fldSimple w:instr="{instruction}"/>'):
        levels = (f'<w:outlineLvl w:val="{level}"/>' for level in (0, 1, 1, 9, 0))
        body = "".join(format_paragraph(field, "Rent", properties=level) for level in levels)
        assert read_body(body).text.splitlines() == [f"{label} Rent" for label in expected.split()]


def test_drop_down_value_is_a_separate_word():
    field = format_field("FORMDROPDOWN", '<w:ddList><w:listEntry w:val="Yes"/></w:ddList>')
    assert read_body(format_paragraph("Furnished", field, " (", field, ")")).text == "Furnished Yes (Yes)"


def test_operands_of_an_equation_are_separate():
    def format_operand(name, text):
        return f"<{name}><r><t>{text}</t></r></{name}>"

    fraction = f"<f>{format_operand('num', '1')}{format_operand('den', '12')}</f>"
    power = f"<sSup>{format_operand('e', '1.05')}{format_operand('sup', '2')}</sSup>"
    equation = f'<oMath xmlns="{OPEN_XML}/officeDocument/2006/math">{fraction}{power}</oMath>'
    assert read_body(format_paragraph("Rate", equation)).text == "Rate 1/12 1.05^2"


def test_automatic_number_fields_of_rtf_are_counted():
    field = rb"\pard\outlinelevel%d{\field{\*\fldinst %s}{\fldrslt}} Rent\par"
    content = rb"{\rtf1 %s%s}" % (field % (0, b"AUTONUM"), field % (1, b"AUTONUMLGL"))
    assert extract_office_text(content).text == "1. Rent\n1.1. Rent"


def test_overflow_of_a_frame_is_doubtful():
    frame = '<w:framePr w:w="3000" w:h="400" w:hRule="exact" w:hAnchor="page" w:vAnchor="page" w:x="900" w:y="5000"/>'
    paragraph = format_paragraph("Rent", "<w:r><w:br/><w:br/><w:br/></w:r>", "secret", properties=frame)
    assert list_doubts(read_body(paragraph + format_paragraph("Tax"))) == [("covered", "Rent secret")]


def test_text_box_without_a_size_is_read():
    box = f"<v:shape><v:textbox><w:txbxContent>{format_paragraph('Draft')}</w:txbxContent></v:textbox></v:shape>"
    assert read_body(format_paragraph(f"<w:r><w:pict>{box}</w:pict></w:r>", "Rent")).text == "Draft\nRent"


def test_drop_cap_is_part_of_its_word():
    drop_cap = format_paragraph("W", properties='<w:framePr w:dropCap="drop" w:hRule="exact" w:h="900"/>')
    assert read_body(drop_cap + format_paragraph("hereas")).text == "Whereas"


def test_check_boxes_show_their_state():
    first, second = (
        format_field("FORMCHECKBOX", f'<w:checkBox><w:default w:val="0"/>{state}</w:checkBox>')
        for state in ("", "<w:checked/>")
    )
    assert read_body(format_paragraph(first, " may ", second, " may not")).text == "☐ may ☒ may not"


def test_part_of_a_text_box_outside_the_page_is_doubtful():
    box = format_text_box(format_paragraph("Rent" + " " * 30 + "secret")).replace("margin-left:0", "margin-left:460pt")
    assert set(list_doubts(read_body(box + format_paragraph("Tax")))) == {("covered", "Rent secret")}
