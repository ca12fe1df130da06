"""Pictures, shapes and text boxes in word-processor files."""

import base64
import gzip
import io
from pathlib import Path

import docx
import pytest
from document_files import create_open_document, create_word_file, format_paragraph, list_doubts
from PIL import Image

from sparsemerge.documents.extraction import Extraction
from sparsemerge.documents.office import extract_office_text

DRAWING_NAMESPACES = " ".join(
    f'xmlns:{prefix}="urn:oasis:names:tc:opendocument:xmlns:{name}:1.0"'
    for prefix, name in [("draw", "drawing"), ("svg", "svg-compatible")]
)


def create_word_body(drawing):
    return create_word_file(
        format_paragraph("Rent") + format_paragraph(f"<w:r>{drawing}</w:r>", "Sum") + format_paragraph("Tax")
    )


def create_drawing_file(left_points=0, is_behind=False):
    schema = "http://schemas.openxmlformats.org/drawingml/2006"
    shape_schema = "http://schemas.microsoft.com/office/word/2010/wordprocessingShape"
    return create_word_body(
        f'<w:drawing><wp:anchor xmlns:wp="{schema}/wordprocessingDrawing" xmlns:a="{schema}/main" relativeHeight="2" '
        f'behindDoc="{is_behind:d}"><wp:positionH relativeFrom="column"><wp:posOffset>{12700 * left_points}'
        '</wp:posOffset></wp:positionH><wp:positionV relativeFrom="paragraph"><wp:posOffset>0</wp:posOffset>'
        '</wp:positionV><wp:extent cx="900000" cy="152400"/><wp:wrapNone/><wp:docPr id="1" name="secret"/><a:graphic>'
        f'<a:graphicData uri="{shape_schema}"><wps:wsp xmlns:wps="{shape_schema}"><wps:spPr><a:xfrm>'
        '<a:ext cx="900000" cy="152400"/></a:xfrm><a:prstGeom prst="rect"/><a:solidFill><a:srgbClr val="FFFF00"/>'
        "</a:solidFill></wps:spPr><wps:bodyPr/></wps:wsp></a:graphicData></a:graphic></wp:anchor></w:drawing>"
    )


def create_vml_file(left_points=0, is_behind=False):
    style = f"position:absolute;margin-left:{left_points}pt;width:1in;height:12pt;z-index:{-1 if is_behind else 1}"
    return create_word_body(f'<w:pict><v:rect stroked="f" style="{style}"/></w:pict>')


def create_open_document_file(left_points=0, is_behind=False):
    style = '<style:style style:name="G" style:family="graphic"><style:graphic-properties style:wrap="run-through" '
    style += f'style:run-through="{"background" if is_behind else "foreground"}"/></style:style>'
    shape = f'<draw:rect {DRAWING_NAMESPACES} draw:style-name="G" text:anchor-type="paragraph" svg:x="{left_points}pt" '
    shape += 'svg:y="0pt" svg:width="1in" svg:height="13pt"><svg:desc>secret</svg:desc></draw:rect>'
    return create_open_document("".join(f"<text:p>{text}</text:p>" for text in ("Rent", f"{shape}Sum", "Tax")), style)


def create_rtf_file(left_points=0, is_behind=False):
    shape = rb"\shpleft%d\shptop0\shpright%d\shpbottom260" % (20 * left_points, 20 * left_points + 1440)
    shape += rb"\shpwr3\shpfblwtxt%d{\sp{\sn shapeType}{\sv 1}}{\sp{\sn fBehindDocument}{\sv %d}}" % (
        is_behind,
        is_behind,
    )
    return rb"{\rtf1 Rent\par {\shp{\*\shpinst%s}}Sum\par Tax\par}" % shape


@pytest.mark.parametrize(
    "create_file", [create_drawing_file, create_vml_file, create_open_document_file, create_rtf_file]
)
def test_only_covered_text_is_doubtful(create_file):
    extraction = extract_office_text(create_file())
    assert (extraction.text, list_doubts(extraction)) == ("Rent\nSum\nTax", [("covered", "Sum")])
    assert extract_office_text(create_file(left_points=200)) == Extraction("Rent\nSum\nTax")


@pytest.mark.parametrize("create_file", [create_drawing_file, create_vml_file, create_open_document_file])
def test_shape_behind_text_covers_nothing(create_file):
    assert extract_office_text(create_file(is_behind=True)) == Extraction("Rent\nSum\nTax")


def test_covered_words_are_not_doubtful_where_they_are_visible():
    shape = (
        '<w:r><w:pict><v:rect stroked="f" style="position:absolute;width:3in;height:12pt;z-index:1"/></w:pict></w:r>'
    )
    body = "".join(format_paragraph(shape * (name == "Bob"), f"{name} pays the rent") for name in ("Ann", "Bob", "Eve"))
    assert list_doubts(extract_office_text(create_word_file(body))) == [("covered", "Bob pays the rent")]


def test_white_text_is_doubtful_except_in_front_of_a_dark_shape():
    shape = '<v:rect fillcolor="navy" style="position:absolute;width:1in;height:12pt;z-index:-1"/>'
    white = '<w:color w:val="FFFFFF"/>'
    body = format_paragraph(f"<w:r><w:pict>{shape}</w:pict></w:r>", ("Rent", white))
    assert list_doubts(extract_office_text(create_word_file(body + format_paragraph(("secret", white))))) == [
        ("covered", "secret")
    ]


@pytest.mark.parametrize("filled", ["t", "f"])
def test_only_a_filled_text_box_covers_text(filled):
    box = f"<v:textbox><w:txbxContent>{format_paragraph('Redacted')}</w:txbxContent></v:textbox>"
    shape = f'<v:rect filled="{filled}" style="position:absolute;width:1in;height:12pt;z-index:1">{box}</v:rect>'
    doubts = list_doubts(extract_office_text(create_word_body(f"<w:pict>{shape}</w:pict>")))
    assert any(reason == "covered" and "Sum" in passage for reason, passage in doubts) == (filled == "t")


@pytest.mark.parametrize(
    ("name", "expected", "expected_doubts"),
    [
        ("covering_picture", "Title One SECRET Three Four Name", [("covered", "SECRET")]),
        ("text_box", "Title One Boxed Two Three Four Name", []),
    ],
)
def test_binary_word_drawings(name, expected, expected_doubts):
    """LibreOffice saved the files. Both have a header, and the second has a comment and hidden text in its box."""
    content = gzip.decompress(Path(__file__).with_name("testdata").joinpath(f"{name}.doc.gz").read_bytes())
    extraction = extract_office_text(content)
    assert (extraction.text.split(), list_doubts(extraction)) == (expected.split(), expected_doubts)


def test_rtf_text_on_a_background_shape_is_doubtful():
    """LibreOffice draws the shape in front of the text."""
    assert list_doubts(extract_office_text(create_rtf_file(is_behind=True))) == [("covered", "Sum")]


def create_picture(color):
    Image.new("RGBA", (9, 9), color).save(output := io.BytesIO(), "PNG")
    return output.getvalue()


def format_frame(color, attributes):
    data = f"<office:binary-data>{base64.b64encode(create_picture(color)).decode()}</office:binary-data>"
    image = f"<draw:image>{data}</draw:image>"
    return f'<draw:frame {DRAWING_NAMESPACES} draw:style-name="G" {attributes}>{image}</draw:frame>'


FOREGROUND_STYLE = (
    '<style:style style:name="G" style:family="graphic"><style:graphic-properties style:wrap="run-through" '
    'style:run-through="foreground" style:vertical-pos="from-top" style:horizontal-pos="from-left" {}/></style:style>'
)


@pytest.mark.parametrize(("color", "expected"), [("#ff000010", []), ("#ff0000ff", [("covered", "Rent")])])
def test_text_under_a_page_picture_is_doubtful_unless_it_is_transparent(color, expected):
    frame = format_frame(
        color, 'text:anchor-type="paragraph" svg:x="0cm" svg:y="0cm" svg:width="17cm" svg:height="24cm"'
    )
    content = create_open_document(f"<text:p>{frame}Rent</text:p>", FOREGROUND_STYLE.format(""))
    assert list_doubts(extract_office_text(content)) == expected


def test_open_document_picture_has_its_original_position():
    """A .docx file cannot position a picture relative to the end margin of a paragraph."""
    frame = format_frame(
        "black", 'text:anchor-type="paragraph" svg:x="0cm" svg:y="0cm" svg:width="1.5cm" svg:height="1cm"'
    )
    style = FOREGROUND_STYLE.format('style:horizontal-rel="paragraph-end-margin"')
    assert extract_office_text(create_open_document(f"<text:p>{frame}Rent</text:p>", style)) == Extraction("Rent")


@pytest.mark.parametrize(("width_points", "expected"), [(100, []), (400, ["partly unsupported"])])
def test_wide_picture_beside_text_is_reported(width_points, expected):
    document = docx.Document()
    document.add_paragraph("Rent")
    document.add_picture(io.BytesIO(create_picture("gray")), width=12700 * width_points)
    document.save(output := io.BytesIO())
    vml = create_word_body(f'<w:pict><v:shape style="width:{width_points}pt"><v:imagedata/></v:shape></w:pict>')
    rtf = rf"{{\rtf1 Rent{{\pict\pngblip\picwgoal{20 * width_points}\pichgoal900 {create_picture('gray').hex()}}}}}"
    for content in (output.getvalue(), vml, rtf.encode()):
        assert list(extract_office_text(content).omissions) == expected


def test_embedded_object_is_reported():
    assert list(extract_office_text(create_word_body("<w:object/>")).omissions) == ["partly unsupported"]
