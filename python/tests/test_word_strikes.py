"""In a rendered document, strike formatting removes only its own text, and any other ink is doubtful."""

import pytest
from document_files import create_open_document, create_word_file, format_paragraph, list_doubts

from sparsemerge.documents.office import extract_office_text
from sparsemerge.documents.renderers import convert_with_libreoffice
from sparsemerge.documents.word_properties import Styles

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
    extraction = extract_office_text(content)
    assert (extraction.text.splitlines(), extraction.doubts) == (["".join(line.split("|")[::2]) for line in lines], ())


@pytest.mark.parametrize("properties", ["<w:strike/>", "<w:dstrike/>", '<w:rStyle w:val="Old"/>'])
def test_words_beside_a_strike_are_read(properties):
    check_redline(properties)


@pytest.mark.parametrize("file_format", ["doc", "odt", "rtf"])
def test_words_beside_a_strike_are_read_in_a_converted_file(file_format):
    check_redline("<w:strike/>", file_format)


@pytest.mark.parametrize(("box_points", "reason"), [((0, 0, 300, 15), "covered"), ((0, 7, 300, 1), "ink")])
def test_covered_words_are_doubtful_although_they_are_also_struck(box_points, reason):
    body = format_redline("Rent is |secret 30|45.") + format_redline("secret |30|45", shape=format_shape(*box_points))
    assert (reason, "secret 3045") in list_doubts(extract_office_text(create_word_file(body)))


@pytest.fixture
def ignore_conditional_formatting(monkeypatch):
    monkeypatch.setattr(Styles, "_list_region_styles", lambda *_: [])


@pytest.mark.usefixtures("ignore_conditional_formatting")
def test_strike_that_only_the_rendering_shows_is_doubtful():
    """The markup's text includes the header row, because conditional table formatting is not resolved."""
    styles = (
        '<w:style w:type="table" w:styleId="Old"><w:name w:val="Old"/>'
        '<w:tblStylePr w:type="firstRow"><w:rPr><w:strike/></w:rPr></w:tblStylePr></w:style>'
    )
    rows = "".join(f"<w:tr><w:tc>{format_paragraph(text)}</w:tc></w:tr>" for text in ("secret", "Rent"))
    properties = '<w:tblPr><w:tblStyle w:val="Old"/><w:tblLook w:val="0020" w:firstRow="1"/></w:tblPr>'
    body = f'<w:tbl>{properties}<w:tblGrid><w:gridCol w:w="4000"/></w:tblGrid>{rows}</w:tbl>'
    content = create_word_file(body + format_paragraph(format_shape(0, 400, 10, 10)), styles=styles)
    assert list_doubts(extract_office_text(content)) == [("ink", "secret")]


def test_words_beside_a_black_highlight_are_read():
    check_redline(BLACK_HIGHLIGHT)


@pytest.mark.parametrize("kind", ["footnote", "endnote"])
def test_tracked_replacement_in_a_note_is_accepted(kind):
    attributes = 'w:author="A" w:date="2025-01-01T00:00:00Z"'
    paragraph = format_paragraph(
        "The invoice is payable within ",
        f'<w:del w:id="8" {attributes}><w:r><w:delText>30</w:delText></w:r></w:del>',
        f'<w:ins w:id="9" {attributes}><w:r><w:t>45</w:t></w:r></w:ins>',
        " days after the delivery.",
    )
    notes = (
        f'<w:{kind} w:id="0" w:type="separator"><w:p/></w:{kind}>'
        f'<w:{kind} w:id="1" w:type="continuationSeparator"><w:p/></w:{kind}><w:{kind} w:id="2">{paragraph}</w:{kind}>'
    )
    body = format_paragraph("Rent", f'<w:r><w:{kind}Reference w:id="2"/></w:r>', format_shape(0, 400, 10, 10))
    extraction = extract_office_text(create_word_file(body, **{f"{kind}s": notes}))
    assert extraction.text == "Rent\nThe invoice is payable within 45 days after the delivery."
    assert not extraction.omissions


def read_struck_header_row(row_text, redline, page_header_text=""):
    """Reads a table whose style strikes `row_text`, followed by the paragraph `redline`."""
    styles = (
        '<w:style w:type="table" w:styleId="Old"><w:name w:val="Old"/>'
        '<w:tblStylePr w:type="firstRow"><w:rPr><w:strike/></w:rPr></w:tblStylePr></w:style>'
    )
    rows = "".join(f"<w:tr><w:tc>{format_paragraph(text)}</w:tc></w:tr>" for text in (row_text, "Rent"))
    properties = '<w:tblPr><w:tblStyle w:val="Old"/><w:tblLook w:val="0020" w:firstRow="1"/></w:tblPr>'
    body = f'<w:tbl>{properties}<w:tblGrid><w:gridCol w:w="4000"/></w:tblGrid>{rows}</w:tbl>'
    body += format_redline(redline, shape=format_shape(0, 400, 10, 10))
    body += '<w:sectPr><w:headerReference w:type="default" r:id="header"/></w:sectPr>'
    return extract_office_text(create_word_file(body, styles=styles, header=format_redline(page_header_text)))


@pytest.mark.parametrize(
    ("row_text", "redline"),
    [
        ("secret", "The |secretary|clerk signs."),
        ("30", "The tenant shall pay the invoice within |30|45 days after the delivery."),
    ],
)
@pytest.mark.usefixtures("ignore_conditional_formatting")
def test_strike_that_only_the_rendering_shows_is_doubtful_if_its_text_is_also_struck_elsewhere(row_text, redline):
    assert ("ink", row_text) in list_doubts(read_struck_header_row(row_text, redline))


def test_strike_that_only_the_rendering_shows_is_doubtful_if_the_page_header_has_its_text():
    assert ("markup", "") in list_doubts(read_struck_header_row("Acme", "Signed by |Acme|Beta.", "Lease of Acme"))


@pytest.mark.parametrize(
    "field",
    [
        pytest.param('<text:placeholder text:placeholder-type="text">Acme</text:placeholder>', id="placeholder"),
        pytest.param(
            '<text:drop-down text:name="D"><text:label text:value="Acme" text:current-selected="true"/>Acme'
            "</text:drop-down>",
            id="drop-down",
        ),
    ],
)
@pytest.mark.parametrize("line_style", ["solid", "none"])
def test_open_document_field_is_doubtful_only_if_it_is_struck(field, line_style):
    style = (
        '<style:style style:name="S" style:family="text">'
        f'<style:text-properties style:text-line-through-style="{line_style}"/></style:style>'
    )
    body = f'<text:p>Rent <text:span text:style-name="S">{field}</text:span> Beta</text:p>'
    extraction = extract_office_text(create_open_document(body, style))
    assert list_doubts(extraction) == [("markup", "")] * (line_style == "solid")


@pytest.mark.parametrize(
    ("mark", "level", "expected"),
    [
        ("<w:strike/>", "", "Rent"),
        ('<w:rStyle w:val="Old"/>', "", "Rent"),
        ("", "<w:dstrike/>", "Rent"),
        ("", "<w:vanish/>", "Rent"),
        ("<w:strike/>", '<w:strike w:val="0"/>', "1. Rent"),
        ("<w:vanish/><w:specVanish/>", "", "1. Rent"),
    ],
)
def test_struck_or_hidden_number_before_visible_text_is_skipped(mark, level, expected):
    numbering = (
        '<w:abstractNum w:abstractNumId="0"><w:lvl w:ilvl="0"><w:start w:val="1"/><w:lvlText w:val="%1."/>'
        f'<w:rPr>{level}</w:rPr></w:lvl></w:abstractNum><w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num>'
    )
    body = format_paragraph("Rent", properties=f'<w:numPr><w:numId w:val="1"/></w:numPr><w:rPr>{mark}</w:rPr>')
    extraction = extract_office_text(create_word_file(body, numbering=numbering, styles=STYLES))
    assert (extraction.text, bool(extraction.omissions)) == (expected, expected == "Rent")


@pytest.mark.parametrize(
    ("formatting", "expected_reasons"),
    [
        ("<w:rPr><w:strike/></w:rPr>", {"markup"}),
        ("<w:rPr><w:vanish/></w:rPr>", {"markup"}),
        ('<w:rPr><w:color w:val="FFFFFF"/></w:rPr>', {"markup"}),
        ('<w:rPr><w:sz w:val="2"/></w:rPr>', {"markup"}),
        ('<w:rPr><w:color w:val="FFFFFF"/></w:rPr><w:tcPr><w:shd w:val="clear" w:fill="000080"/></w:tcPr>', set()),
    ],
)
def test_table_style_that_hides_a_row_is_doubtful(formatting, expected_reasons):
    styles = (
        '<w:style w:type="table" w:styleId="Base"><w:name w:val="Base"/>'
        f'<w:tblStylePr w:type="firstRow">{formatting}</w:tblStylePr></w:style>'
        '<w:style w:type="table" w:styleId="Old"><w:name w:val="Old"/><w:basedOn w:val="Base"/></w:style>'
    )
    rows = "".join(f"<w:tr><w:tc>{format_paragraph(text)}</w:tc></w:tr>" for text in ("secret", "Rent"))
    properties = '<w:tblPr><w:tblStyle w:val="Old"/><w:tblLook w:val="0020" w:firstRow="1"/></w:tblPr>'
    body = f'<w:tbl>{properties}<w:tblGrid><w:gridCol w:w="4000"/></w:tblGrid>{rows}</w:tbl>'
    assert {
        doubt.reason for doubt in extract_office_text(create_word_file(body, styles=styles)).doubts
    } == expected_reasons


@pytest.mark.parametrize(
    ("shading", "expected"),
    [("", []), ('<w:shd w:val="clear" w:fill="auto"/>', [("covered", "Rent note")])],
)
def test_white_text_is_doubtful_if_its_cell_clears_the_fill_of_the_table_style(shading, expected):
    styles = (
        '<w:style w:type="table" w:styleId="Blue"><w:name w:val="Blue"/><w:tblStylePr w:type="firstRow">'
        '<w:tcPr><w:shd w:val="clear" w:fill="4472C4"/></w:tcPr></w:tblStylePr></w:style>'
    )
    paragraph = format_paragraph("Rent ", ("note", '<w:color w:val="FFFFFF"/>'))
    body = (
        '<w:tbl><w:tblPr><w:tblStyle w:val="Blue"/><w:tblLook w:val="04A0"/></w:tblPr>'
        '<w:tblGrid><w:gridCol w:w="6000"/></w:tblGrid>'
        f"<w:tr><w:tc><w:tcPr>{shading}</w:tcPr>{paragraph}</w:tc></w:tr></w:tbl>"
    )
    assert list_doubts(extract_office_text(create_word_file(body, styles=styles))) == expected


@pytest.mark.parametrize("file_format", ["docx", "doc", "odt", "rtf"])
def test_words_beside_tiny_text_are_read(file_format):
    check_redline('<w:sz w:val="2"/>', file_format)


def test_covered_words_are_doubtful_although_they_are_also_illegible_elsewhere():
    body = format_redline("|secret|", BLACK_HIGHLIGHT) + format_paragraph("Rent") + format_paragraph("")
    body += format_redline("secret", shape=format_shape(0, 0, 300, 15))
    assert list_doubts(extract_office_text(create_word_file(body))) == [("covered", "secret")] * 2


def read_black_highlight_before(markup, **parts):
    runs = "The tenant shall pay the invoice within ", ("30", BLACK_HIGHLIGHT), "45 days ", markup, " after delivery."
    return extract_office_text(create_word_file(format_paragraph(*runs, format_shape(0, 400, 10, 10)), **parts)).text


def test_word_between_a_black_highlight_and_a_note_reference_is_read():
    notes = (
        '<w:footnote w:id="0" w:type="separator"><w:p/></w:footnote>'
        '<w:footnote w:id="1" w:type="continuationSeparator"><w:p/></w:footnote>'
        f'<w:footnote w:id="2">{format_paragraph("Note")}</w:footnote>'
    )
    assert "within 45 days" in read_black_highlight_before(
        '<w:r><w:footnoteReference w:id="2"/></w:r>', footnotes=notes
    )


def test_word_between_a_black_highlight_and_an_outdated_field_is_read():
    field = '<w:fldSimple w:instr="PAGE"><w:r><w:t>7</w:t></w:r></w:fldSimple>'
    assert "within 45 days" in read_black_highlight_before(field)


def test_word_beside_a_black_highlight_is_read_if_the_page_header_repeats_both():
    paragraph = format_redline("Pay within |30|45 days.", BLACK_HIGHLIGHT)
    body = paragraph + format_paragraph(format_shape(0, 400, 10, 10))
    body += '<w:sectPr><w:headerReference w:type="default" r:id="header"/></w:sectPr>'
    assert extract_office_text(create_word_file(body, header=paragraph)).text == "Pay within 45 days."


def test_white_text_is_doubtful_although_the_region_of_the_whole_table_has_a_fill():
    styles = (
        '<w:style w:type="table" w:styleId="Blue"><w:name w:val="Blue"/><w:tblStylePr w:type="wholeTable">'
        '<w:tcPr><w:shd w:val="clear" w:fill="4472C4"/></w:tcPr></w:tblStylePr></w:style>'
    )
    paragraph = format_paragraph("Rent ", ("secret", '<w:color w:val="FFFFFF"/>'))
    body = (
        '<w:tbl><w:tblPr><w:tblStyle w:val="Blue"/></w:tblPr><w:tblGrid><w:gridCol w:w="6000"/></w:tblGrid>'
        f"<w:tr><w:tc>{paragraph}</w:tc></w:tr></w:tbl>"
    )
    assert list_doubts(extract_office_text(create_word_file(body, styles=styles))) == [("covered", "Rent secret")]


def format_table(*cells):
    """Each of `cells` has its properties and its text."""
    row = "".join(
        f"<w:tc><w:tcPr>{properties}</w:tcPr>{format_paragraph((text, ''))}</w:tc>" for properties, text in cells
    )
    return f"<w:tbl><w:tr>{row}</w:tr></w:tbl>"


@pytest.mark.parametrize(
    ("body", "styles"),
    [
        (format_table(("", "kept"), ('<w:cellDel w:id="1" w:author="a"/>', "secret")), ""),
        (format_table(('<w:hMerge w:val="restart"/>', "kept"), ("<w:hMerge/>", "secret")), ""),
        *((format_redline("kept|secret|", f'<w:{name} w:id="1" w:author="a"/>'), "") for name in ("del", "moveFrom")),
        *(
            (
                format_redline("secret|kept|", '<w:vanish w:val="0"/>'),
                f'<w:style w:type="paragraph" w:default="{value}" w:styleId="A"><w:rPr><w:vanish/></w:rPr></w:style>',
            )
            for value in ("true", "on")
        ),
    ],
)
def test_deleted_merged_and_hidden_text_is_not_read(body, styles):
    assert extract_office_text(create_word_file(body, styles=styles)).text == "kept"
