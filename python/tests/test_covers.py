"""Pictures, shapes and text boxes in word-processor files."""

import gzip
from pathlib import Path

import pytest
from document_files import create_open_document, create_word_file, format_paragraph

from sparsemerge.documents.office import extract_office_text

DRAWING_NAMESPACES = " ".join(
    f'xmlns:{prefix}="urn:oasis:names:tc:opendocument:xmlns:{name}:1.0"'
    for prefix, name in [("draw", "drawing"), ("svg", "svg-compatible")]
)


def create_word_body(drawing):
    return create_word_file(
        format_paragraph("Rent") + format_paragraph(f"<w:r>{drawing}</w:r>", "Sum") + format_paragraph("Tax")
    )


def create_drawing_file(is_picture, is_behind=False, is_in_margin=False):
    content = "<blip/>" if is_picture else '<wsp><spPr><prstGeom prst="ellipse"/></spPr></wsp>'
    content += f'<positionV relativeFrom="{"page" if is_in_margin else "paragraph"}"><posOffset>0</posOffset>'
    content += '</positionV><extent cx="900000" cy="152400"/><wrapNone/>'
    return create_word_body(
        f'<w:drawing><anchor xmlns="urn:x" behindDoc="{is_behind:d}">{content}</anchor></w:drawing>'
    )


def create_vml_file(is_picture, is_behind=False, is_in_margin=False):
    style = f"position:absolute;width:1in;height:12pt;z-index:{-1 if is_behind else 1}"
    style += ";mso-position-vertical-relative:page" * is_in_margin
    return create_word_body(f'<w:pict><v:oval style="{style}">{"<v:imagedata/>" * is_picture}</v:oval></w:pict>')


def create_open_document_file(is_picture, is_behind=False, is_in_margin=False):
    style = '<style:style style:name="G" style:family="graphic"><style:graphic-properties style:wrap="run-through"'
    style += ' style:run-through="background"' * is_behind + ' style:vertical-rel="page"' * is_in_margin
    tag, content = ("draw:frame", "<draw:image/>") if is_picture else ("draw:ellipse", "<svg:desc>secret</svg:desc>")
    shape = f'<{tag} {DRAWING_NAMESPACES} draw:style-name="G" svg:width="1in" svg:height="12pt">{content}</{tag}>'
    body = "".join(f"<text:p>{text}</text:p>" for text in ("Rent", f"{shape}Sum", "Tax"))
    return create_open_document(body, style + "/></style:style>")


def create_rtf_file(is_picture, is_behind=False, is_in_margin=False):
    shape = rb"\shpleft0\shptop0\shpright1440\shpbottom240\shpwr3\shpfblwtxt%d" % is_behind
    shape += rb"{\sp{\sn pib}{\sv {\pict 00}}}" * is_picture + rb"{\sp{\sn posrelv}{\sv 1}}" * is_in_margin
    shape = rb"{\shp{\*\shpinst%s}}" % shape
    return rb"{\rtf1{\headerr %s}Rent\par %sSum\par Tax\par}" % (shape.replace(b"pib", b"other"), shape)


@pytest.mark.parametrize(
    "create_file", [create_drawing_file, create_vml_file, create_open_document_file, create_rtf_file]
)
def test_covered_text_is_not_read(create_file):
    with pytest.raises(ValueError, match="may cover its text"):
        extract_office_text(create_file(is_picture=False))
    extraction = extract_office_text(create_file(is_picture=True))
    assert extraction.text == "Rent\nTax"
    assert extraction.omissions["partly hidden"].startswith("3 characters")
    for is_picture in (False, True):
        assert extract_office_text(create_file(is_picture, is_behind=True)).text == "Rent\nSum\nTax"
        assert extract_office_text(create_file(is_picture, is_in_margin=True)).text == "Rent\nSum\nTax"


@pytest.mark.parametrize("filled", ["t", "f"])
def test_only_a_filled_text_box_covers_text(filled):
    box = f"<v:textbox><w:txbxContent>{format_paragraph('Redacted')}</w:txbxContent></v:textbox>"
    shape = f'<v:rect filled="{filled}" style="position:absolute;width:1in;height:12pt;z-index:1">{box}</v:rect>'
    text = extract_office_text(create_word_body(f"<w:pict>{shape}</w:pict>")).text
    assert ("Sum" in text, "Tax" in text) == (filled == "f", True)


@pytest.mark.parametrize(
    ("name", "expected"),
    [("covering_picture", "Title One Three Four Name"), ("text_box", "Title One Two Three Four Name Boxed")],
)
def test_binary_word_drawings(name, expected):
    """LibreOffice saved the files. Both have a header, and the second has a comment and hidden text in its box."""
    content = gzip.decompress(Path(__file__).with_name("testdata").joinpath(f"{name}.doc.gz").read_bytes())
    assert extract_office_text(content).text.split() == expected.split()
