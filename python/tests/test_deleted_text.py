"""Text that is deleted, blacked out or hidden in a word-processor file is not read, and its neighbors are."""

import pytest
from document_files import OPEN_XML, create_open_document, create_word_file, format_paragraph, list_doubts

from sparsemerge.documents.office import extract_office_text
from sparsemerge.documents.renderers import convert_with_libreoffice

DRAW = 'xmlns:draw="urn:oasis:names:tc:opendocument:xmlns:drawing:1.0"'
SVG = 'xmlns:svg="urn:oasis:names:tc:opendocument:xmlns:svg-compatible:1.0"'
DUBLIN_CORE = 'xmlns:dc="http://purl.org/dc/elements/1.1/"'
WORD_2010 = 'xmlns:w14="http://schemas.microsoft.com/office/word/2010/wordml"'
HIDDEN_STYLE = (
    '<style:style style:name="H" style:family="text"><style:text-properties text:display="none"/></style:style>'
)
INSERTION = '<w:ins w:id="1" w:author="A">{}</w:ins>'
FIELD_BEGIN, FIELD_SEPARATOR, FIELD_END = (
    f'<w:r><w:fldChar w:fldCharType="{kind}"/></w:r>' for kind in ("begin", "separate", "end")
)
BLACK_BAR = '<v:rect fillcolor="black" style="position:absolute;width:6in;height:14pt;z-index:{}"/>'


def read_words(content):
    extraction = extract_office_text(content)
    assert not extraction.doubts
    return extraction.text.split()


def assert_markup_is_doubtful(content):
    assert ("markup", "") in list_doubts(extract_office_text(content))


def format_run(text, properties=""):
    return f'<w:r><w:rPr>{properties}</w:rPr><w:t xml:space="preserve">{text}</w:t></w:r>'


def format_picture(shape):
    return f"<w:r><w:pict>{shape}</w:pict></w:r>"


def format_styled_table(content):
    grid = '<w:tblPr><w:tblStyle w:val="T"/></w:tblPr><w:tblGrid><w:gridCol w:w="9000"/></w:tblGrid>'
    return f"<w:tbl>{grid}<w:tr><w:tc>{content}</w:tc></w:tr></w:tbl><w:p/>"


@pytest.mark.parametrize(
    "deletion",
    [
        rb"{\field{\*\fldinst{\deleted DOCPROPERTY Client}}{\fldrslt{\deleted secret}}}",
        rb"{\deleted\revised\revauth1\revauthdel1 secret}",
        rb"{\mvf\mvauth1 s\'e9cr\u233?t\par secret}",
        rb"{\deleted {\footnote\pard\plain secret}}",
        rb"\deleted secret\deleted0 ",
    ],
)
def test_rtf_deletion_is_doubtful(deletion):
    content = rb"{\rtf1{\*\revtbl{Unknown;}{A;}}Pay %snow.\par}" % deletion
    assert_markup_is_doubtful(content)


@pytest.mark.parametrize("shading", [rb"\chshdng10000\chcfpat0\chcbpat0 ", rb"\cf1\cb1 ", rb"\cf1\shading10000 "])
def test_rtf_text_on_solid_shading_is_doubtful(shading):
    content = rb"{\rtf1{\colortbl;\red0\green0\blue0;}{%ssecret\par}\pard Rent\par}" % shading
    assert_markup_is_doubtful(content)


def test_deleted_field_of_a_binary_word_file_is_doubtful():
    def format_field(run, tag):
        return f"{FIELD_BEGIN}<w:r><w:{tag}>MERGEFIELD Client</w:{tag}></w:r>{FIELD_SEPARATOR}{run}{FIELD_END}"

    run = "<w:r><w:delText>secret</w:delText></w:r>"
    deletion = f'<w:del w:id="1" w:author="A">{run}{format_field(run, "delInstrText")}{run}</w:del>'
    content = create_word_file(
        format_paragraph("Pay ", deletion, " to ", format_field(format_run("Acme"), "instrText"))
    )
    assert_markup_is_doubtful(convert_with_libreoffice(content, "doc", "test"))


def test_field_of_a_binary_word_file_without_deletions_is_read():
    field = FIELD_BEGIN, "<w:r><w:instrText>MERGEFIELD Client</w:instrText></w:r>", FIELD_SEPARATOR, "Acme", FIELD_END
    content = create_word_file(format_paragraph("Pay ", *field))
    assert read_words(convert_with_libreoffice(content, "doc", "test")) == ["Pay", "Acme"]


@pytest.mark.parametrize(("is_deleted", "expected_words"), [(False, ["Pay", "now", "Note"]), (True, ["Pay", "now"])])
def test_footnote_between_deletions_of_a_binary_word_file_keeps_its_state(is_deleted, expected_words):
    note = '<text:note text:note-class="footnote"><text:note-body><text:p>Note</text:p></text:note-body></text:note>'
    regions = "".join(
        f'<text:changed-region text:id="{name}"><text:deletion><office:change-info {DUBLIN_CORE}>'
        "<dc:creator>A</dc:creator><dc:date>2020-01-01T00:00:00</dc:date></office:change-info>"
        f"<text:p>secret{note * (is_deleted and name == 'a')}</text:p></text:deletion></text:changed-region>"
        for name in "ab"
    )
    changes = f'<text:change text:change-id="a"/>{note * (not is_deleted)}<text:change text:change-id="b"/>'
    body = f"<text:tracked-changes>{regions}</text:tracked-changes><text:p>Pay {changes} now</text:p>"
    content = convert_with_libreoffice(create_open_document(body), "doc", "test")
    assert extract_office_text(content).text.split() == expected_words


@pytest.mark.parametrize(
    "deleted_content",
    [
        f'<draw:frame {DRAW} {SVG} text:anchor-type="as-char" svg:width="8cm" svg:height="2cm"><draw:text-box>'
        "<text:p>secret</text:p></draw:text-box></draw:frame>",
        "<text:text-input>secret</text:text-input>",
    ],
)
def test_open_document_deletion_is_accepted(deleted_content):
    region = f'<text:changed-region text:id="c"><text:deletion><office:change-info/><text:p>Old {deleted_content} text'
    body = f"<text:tracked-changes>{region}</text:p></text:deletion></text:changed-region></text:tracked-changes>"
    body += '<text:p>Pay <text:change text:change-id="c"/>now.</text:p>'
    assert read_words(create_open_document(body)) == ["Pay", "now."]


@pytest.mark.parametrize(
    "template",
    [
        f'<draw:rect {DRAW} {SVG} text:anchor-type="paragraph" svg:y="4cm" svg:width="9cm" svg:height="2cm">'
        '<text:p>Rent<text:span text:style-name="H">secret</text:span></text:p></draw:rect>',
        'Rent<text:span text:style-name="H"><text:placeholder text:placeholder-type="text">secret</text:placeholder>'
        '<text:drop-down text:name="D"><text:label text:value="secret"/>secret</text:drop-down></text:span>',
    ],
)
def test_hidden_text_of_open_document_shapes_and_fields_is_doubtful(template):
    assert_markup_is_doubtful(create_open_document(f"<text:p>{template}</text:p>", HIDDEN_STYLE))


def test_conditional_section_is_doubtful():
    body = "".join(
        f'<text:section xmlns:ooow="http://openoffice.org/2004/writer" text:name="{text}" text:display="condition" '
        f'text:condition="ooow:{condition}"><text:p>{text}</text:p></text:section>'
        for condition, text in enumerate(["Rent", "secret"])
    )
    assert_markup_is_doubtful(create_open_document(f"{body}<text:p>Tax</text:p>"))


def test_word_2003_xml_is_doubtful():
    deletion = (
        f'<aml:annotation w:type="Word.Deletion"><aml:content>{format_run("secret")}</aml:content></aml:annotation>'
    )
    body = format_paragraph("Rent", ("secret", "<w:vanish/>"), ("secret", '<w:rStyle w:val="S"/>'), deletion)
    content = f"""<?xml version="1.0"?><?mso-application progid="Word.Document"?><w:wordDocument
        xmlns:w="http://schemas.microsoft.com/office/word/2003/wordml" xmlns:aml="http://schemas.microsoft.com/aml/2001/core">
        <w:styles><w:style w:type="character" w:styleId="S"><w:rPr><w:strike/></w:rPr></w:style></w:styles>
        <w:body>{body}</w:body></w:wordDocument>"""
    assert_markup_is_doubtful(content.encode())


@pytest.mark.parametrize("secret", ["secret", "4929" * 30, "se\xadcret", "السلام", "सरकारी"])
def test_illegible_insertion_in_a_styled_table_is_skipped_or_doubtful(secret):
    def create_file(properties):
        paragraph = format_paragraph("Our client ", INSERTION.format(format_run(secret, properties)), " pays the rent")
        return create_word_file(format_styled_table(paragraph))

    assert read_words(create_file('<w:highlight w:val="black"/>')) == ["Our", "client", "pays", "the", "rent"]
    assert list_doubts(extract_office_text(create_file('<w:color w:val="FFFFFF"/>'))) == [("markup", "")]


@pytest.mark.parametrize(
    "shape",
    [
        BLACK_BAR.format(-1),
        '<v:line style="position:absolute;z-index:1" from="-9pt,7pt" to="400pt,7pt" strokeweight="16pt"/>',
    ],
)
def test_text_on_a_black_shape_or_under_a_thick_line_is_doubtful(shape):
    body = format_paragraph(format_picture(shape), "secret") + "<w:p/>" + format_paragraph("Rent")
    assert list_doubts(extract_office_text(create_word_file(body))) == [("covered", "secret")]


def test_deletion_that_moves_text_from_under_a_shape_is_doubtful():
    deletion = f'<w:del w:id="1" w:author="A"><w:r><w:delText>{"old " * 90}</w:delText></w:r></w:del>'
    body = format_paragraph(format_picture(BLACK_BAR.format(1)), deletion, "secret") + "<w:p/>"
    assert list_doubts(extract_office_text(create_word_file(body + format_paragraph("Rent")))) == [("markup", "")]


@pytest.mark.parametrize("pattern", ["solid", "pct95"])
def test_shading_pattern_is_black_by_default(pattern):
    shading = f'<w:shd w:val="{pattern}" w:color="auto" w:fill="auto"/>'
    runs = ("secret", shading), ("Rent", f'{shading}<w:color w:val="FFFFFF"/>'), ("s", '<w:shd w:val="pct20"/>')
    assert read_words(create_word_file(format_paragraph(*runs))) == ["Rents"]


@pytest.mark.parametrize(
    "run",
    [
        format_picture(
            '<v:rect style="position:absolute;margin-top:90pt;width:3in;height:1in;visibility:hidden"><v:textbox>'
            f"<w:txbxContent>{format_paragraph('secret')}</w:txbxContent></v:textbox></v:rect>"
        ),
        f'<w:r><w:drawing><inline xmlns="{OPEN_XML}/drawingml/2006/wordprocessingDrawing"><docPr hidden="1"/>'
        f"{format_paragraph('secret')}</inline></w:drawing></w:r>",
        format_run("secret", f"<w14:textFill {WORD_2010}><w14:noFill/></w14:textFill>"),
        format_run(
            "secret",
            f'<w14:textFill {WORD_2010}><w14:solidFill><w14:srgbClr w14:val="000000"><w14:alpha w14:val="100000"/>'
            "</w14:srgbClr></w14:solidFill></w14:textFill>",
        ),
    ],
)
def test_hidden_drawing_and_transparent_text_are_skipped(run):
    extraction = extract_office_text(create_word_file(format_paragraph(run, "Rent")))
    assert (extraction.text, list(extraction.omissions)) == ("Rent", ["partly hidden"])


def test_results_of_fields_in_the_instruction_of_another_field_are_skipped():
    inner_field = FIELD_BEGIN, "<w:r><w:instrText>REF A</w:instrText></w:r>", FIELD_SEPARATOR, "secret", FIELD_END
    instruction = "<w:r><w:instrText>IF </w:instrText></w:r>", *inner_field, *inner_field
    paragraph = format_paragraph("Pay ", FIELD_BEGIN, *instruction, FIELD_SEPARATOR, "Acme", FIELD_END, " now")
    assert read_words(create_word_file(paragraph)) == ["Pay", "Acme", "now"]
