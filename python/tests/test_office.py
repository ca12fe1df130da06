import gzip
import struct
from pathlib import Path

import pytest
from document_files import create_open_document, create_word_file, format_paragraph, list_doubts

from sparsemerge.documents.html import extract_html_text
from sparsemerge.documents.office import extract_office_text

LEVELS = [("upperRoman", "Article %1"), ("decimal", "%2."), ("lowerRoman", "(%3)")]
NUMBERING = (
    '<w:abstractNum w:abstractNumId="7">'
    + "".join(
        f'<w:lvl w:ilvl="{level}"><w:start w:val="1"/><w:numFmt w:val="{style}"/><w:lvlText w:val="{text}"/></w:lvl>'
        for level, (style, text) in enumerate(LEVELS)
    )
    + "</w:abstractNum>"
    + "".join(
        f'<w:num w:numId="{number}"><w:abstractNumId w:val="7"/>{override}</w:num>'
        for number, override in enumerate(
            ["", "", '<w:lvlOverride w:ilvl="0"><w:startOverride w:val="9"/></w:lvlOverride>'], start=1
        )
    )
)


def format_number(level, list_id=1):
    return f'<w:numPr><w:ilvl w:val="{level}"/><w:numId w:val="{list_id}"/></w:numPr>'


def test_word_numbers_are_those_that_word_displays():
    body = [
        format_paragraph(properties=format_number(0) + "<w:sectPr/>"),
        format_paragraph("Rent", properties='<w:pStyle w:val="Article"/>'),
        format_paragraph(
            "<w:del><w:r><w:delText>Old</w:delText></w:r></w:del>",
            properties=format_number(1) + "<w:rPr><w:del/></w:rPr>",
        ),
        format_paragraph("Amount", properties=format_number(1)),
        format_paragraph("It is:"),
        format_paragraph("fixed", properties=format_number(2)),
        format_paragraph("Repairs", properties=format_number(0, list_id=2)),
        format_paragraph("Notices", properties=format_number(0, list_id=3)),
    ]
    styles = f'<w:style w:type="paragraph" w:styleId="Article"><w:pPr>{format_number(0)}</w:pPr></w:style>'
    text = extract_office_text(create_word_file("".join(body), numbering=NUMBERING, styles=styles)).text
    assert text == "Article I Rent\n1. Amount\nIt is:\n(i) fixed\nArticle II Repairs\nArticle IX Notices"


def read_labels(paragraph_properties, levels, overrides="", styles="", definition=""):
    """Lists 1 and 2 have `levels`, and list 2 has `overrides`. List 3 has the content `definition`."""
    content = "".join(
        f'<w:lvl w:ilvl="{index}"><w:start w:val="1"/><w:numFmt w:val="{number_format}"/>{"".join(options)}'
        f'<w:lvlText w:val="{label}"/></w:lvl>'
        for index, (number_format, label, *options) in enumerate(levels)
    )
    numbering = f'<w:abstractNum w:abstractNumId="0"><w:styleLink w:val="List"/>{content}</w:abstractNum>'
    numbering += f'<w:abstractNum w:abstractNumId="1">{definition}</w:abstractNum>'
    for list_id, definition_id, children in [(1, 0, ""), (2, 0, overrides), (3, 1, "")]:
        numbering += f'<w:num w:numId="{list_id}"><w:abstractNumId w:val="{definition_id}"/>{children}</w:num>'
    body = "".join(format_paragraph("Rent", properties=properties) for properties in paragraph_properties)
    return extract_office_text(create_word_file(body, numbering=numbering, styles=styles)).text.split()[::2]


def test_restarted_sublist_keeps_the_enclosing_counters():
    """Word's "Restart at 1" overrides the start of every level."""
    overrides = "".join(
        f'<w:lvlOverride w:ilvl="{level}"><w:startOverride w:val="1"/></w:lvlOverride>' for level in (0, 1)
    )
    paragraphs = [format_number(*position) for position in [(0, 1), (0, 1), (1, 1), (1, 2), (1, 2), (0, 2), (0, 1)]]
    labels = read_labels(paragraphs, [("decimal", "%1."), ("lowerLetter", "%1(%2)")], overrides)
    assert labels == ["1.", "2.", "2(a)", "2(a)", "2(b)", "3.", "4."]


def test_list_level_comes_from_a_style():
    styles = f'<w:style w:styleId="Base"><w:pPr>{format_number(1)}</w:pPr></w:style>'
    styles += '<w:style w:styleId="Subclause"><w:basedOn w:val="Base"/></w:style>'
    paragraphs = [format_number(0), '<w:pStyle w:val="Subclause"/>', format_number(0, list_id=3)]
    levels = [("upperRoman", "%1"), ("decimalZero", "%1.%2", "<w:isLgl/>")]
    labels = read_labels(paragraphs, levels, styles=styles, definition='<w:numStyleLink w:val="List"/>')
    assert labels == ["I", "1.01", "I"]


def test_level_without_restart_counts_across_clauses():
    levels = [("upperLetter", "%1"), ("decimal", "%2", '<w:lvlRestart w:val="0"/>')]
    assert read_labels(map(format_number, [0, 1, 0, 1]), levels) == ["A", "1", "B", "2"]


@pytest.mark.parametrize(
    ("number_format", "expected"), [("chineseCounting", "十二"), ("ordinalText", "Twelfth"), ("russianLower", "м")]
)
def test_other_number_formats_are_rendered(number_format, expected):
    assert read_labels([format_number(0)] * 12, [(number_format, "%1")])[-1] == expected


def test_fields_without_a_stored_result_are_evaluated():
    def format_field(instruction, data=""):
        begin = f'<w:fldChar w:fldCharType="begin"><w:ffData>{data}</w:ffData></w:fldChar>'
        return f'<w:r>{begin}<w:instrText>{instruction}</w:instrText><w:fldChar w:fldCharType="end"/></w:r>'

    entries = '<w:ddList><w:result w:val="1"/><w:listEntry w:val="secret"/><w:listEntry w:val="cash"/></w:ddList>'
    runs = ["Pay ", format_field("LISTNUM"), " ", format_field("FORMDROPDOWN", entries), " "]
    body = format_paragraph(*runs, format_field(r"LISTNUM \l 3 \s 4"), " now", properties=format_number(0))
    assert extract_office_text(create_word_file(body, numbering=NUMBERING)).text == "Article I Pay 1. cash (iv) now"


def test_list_fields_count_in_the_built_in_lists():
    begin, end = (f'<w:fldChar w:fldCharType="{kind}"/>' for kind in ("begin", "end"))
    arguments = ["", r"LegalDefault \l 2", r"LegalDefault \l 2", "LegalDefault", r'"X" \l 2 \s 3', "OutlineDefault"]
    fields = (f"<w:r>{begin}<w:instrText>LISTNUM {text}</w:instrText>{end}</w:r>" for text in arguments)
    content = create_word_file("".join(format_paragraph(field, " Rent") for field in fields))
    assert extract_office_text(content).text.split()[::2] == ["1)", "1.1.", "1.2.", "2.", "c)", "I."]


def test_list_field_names_its_list_in_any_letter_case():
    begin, end = (f'<w:fldChar w:fldCharType="{kind}"/>' for kind in ("begin", "end"))
    field = rf'<w:r>{begin}<w:instrText>LISTNUM "SEQ1" \l 1</w:instrText>{end}</w:r>'
    level = '<w:lvl w:ilvl="0"><w:start w:val="1"/><w:numFmt w:val="decimal"/><w:lvlText w:val="(%1)"/></w:lvl>'
    numbering = f'<w:abstractNum w:abstractNumId="0"><w:name w:val="Seq1"/>{level}</w:abstractNum>'
    numbering += '<w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num>'
    content = create_word_file(format_paragraph(field, " Rent") * 2, numbering=numbering)
    assert extract_office_text(content).text.split()[::2] == ["(1)", "(2)"]


def test_start_of_a_level_that_repeats_its_start_override_applies_once():
    level = '<w:lvl w:ilvl="1"><w:start w:val="3"/><w:numFmt w:val="decimal"/><w:lvlText w:val="%1.%2"/></w:lvl>'
    override = f'<w:lvlOverride w:ilvl="1"><w:startOverride w:val="3"/>{level}</w:lvlOverride>'
    paragraphs = [format_number(level, list_id=2) for level in (0, 1, 0, 1)]
    assert read_labels(paragraphs, [("decimal", "%1"), ("decimal", "%2")], override) == ["1", "1.3", "2", "2.1"]


def test_deleted_paragraph_mark_joins_two_clauses():
    marks = {"Rent ": "<w:rPr><w:del/></w:rPr>", "is due.": "", "Tax": ""}
    body = "".join(format_paragraph(text, properties=format_number(1) + mark) for text, mark in marks.items())
    assert extract_office_text(create_word_file(body, numbering=NUMBERING)).text == "1. Rent is due.\n2. Tax"


def test_start_override_applies_once():
    override = '<w:lvlOverride w:ilvl="1"><w:startOverride w:val="3"/></w:lvlOverride>'
    paragraphs = [format_number(level, list_id=2) for level in (0, 1, 0, 1)]
    assert read_labels(paragraphs, [("decimal", "%1"), ("lowerLetter", "%2")], override) == ["1", "c", "2", "a"]


def test_field_instructions_and_merged_cells_are_skipped():
    begin, separate, end = (f'<w:r><w:fldChar w:fldCharType="{kind}"/></w:r>' for kind in ("begin", "separate", "end"))
    field = format_paragraph(begin, begin, separate, "secret", end, separate, "Rent", end, " is due.")
    rows = "".join(
        f"<w:tr><w:tc><w:tcPr><w:vMerge {merge}/></w:tcPr>{content}</w:tc></w:tr>"
        for merge, content in [('w:val="restart"', field), ("", format_paragraph("secret"))]
    )
    assert extract_office_text(create_word_file(f"<w:tbl>{rows}</w:tbl>")).text == "Rent is due."


@pytest.mark.parametrize("is_strict", [False, True])
def test_word_text_that_is_not_displayed_is_skipped(is_strict):
    styles = (
        '<w:style w:type="character" w:styleId="Base"><w:rPr><w:vanish/></w:rPr></w:style>'
        '<w:style w:type="character" w:styleId="Note"><w:basedOn w:val="Base"/></w:style>'
        '<w:style w:type="paragraph" w:styleId="Guidance"><w:rPr><w:vanish w:val="true"/></w:rPr></w:style>'
    )
    hidden_runs = [
        ("secret", style) for style in ("<w:vanish/>", '<w:rStyle w:val="Note"/>', "<w:strike/>", "<w:dstrike/>")
    ]
    body = format_paragraph(
        "Rent ",
        *hidden_runs,
        ("is due.", '<w:rStyle w:val="Note"/><w:vanish w:val="0"/>'),
        '<w:r><w:footnoteReference w:id="2"/></w:r><w:r><w:rPr><w:vanish/></w:rPr><w:endnoteReference w:id="2"/></w:r>',
        '<w:r><w:commentReference w:id="1"/></w:r>',
    ) + format_paragraph("secret", properties='<w:pStyle w:val="Guidance"/>')
    content = create_word_file(
        body,
        is_strict,
        styles=styles,
        footnotes=f'<w:footnote w:id="2">{format_paragraph("Plus tax.", hidden_runs[0])}</w:footnote>',
        endnotes=f'<w:endnote w:id="2">{format_paragraph("secret")}</w:endnote>',
        comments=f'<w:comment w:id="1">{format_paragraph("secret")}</w:comment>',
    )
    extraction = extract_office_text(content)
    assert extraction.text == "Rent is due.\nPlus tax."
    assert extraction.omissions["partly hidden"].startswith("36 characters")


def test_illegible_text_is_skipped():
    white = '<w:color w:val="FFFFFF"/>'
    runs = [("secret", style) for style in (white, '<w:highlight w:val="black"/>', '<w:sz w:val="2"/>')]
    runs.append(("secret", '<w:sz w:val="0.5mm"/>'))
    word = create_word_file(format_paragraph(*runs, ("Rent", white + '<w:shd w:fill="000080"/>')))
    rtf = rb"{\rtf1{\colortbl;\red255\green255\blue255;\red0\green0\blue0;}\cf1 secret\highlight2 Rent\cf0 secret\par}"
    assert extract_office_text(word).text == extract_office_text(rtf).text == "Rent"
    assert extract_html_text('<b style="color:#fff">secret</b>Rent<i style="background: black">secret').text == "Rent"


def test_text_near_the_color_of_its_cell_is_skipped_or_doubtful():
    def format_cell(text, color, fill):
        paragraph = format_paragraph((text, f'<w:color w:val="{color}"/>'))
        shading = fill and f'<w:shd w:val="clear" w:fill="{fill}"/>'
        return f"<w:tc><w:tcPr>{shading}</w:tcPr>{paragraph}</w:tc>"

    styles = '<w:style w:type="table" w:styleId="T"><w:name w:val="T"/><w:tblStylePr w:type="firstRow">'
    styles += '<w:tcPr><w:shd w:fill="000080"/></w:tcPr></w:tblStylePr></w:style>'
    first_row = format_cell("Rent", "FFFFFF", "") + format_cell("secret", "D0D0D0", "D9D9D9")
    rows = f"<w:tr>{first_row}</w:tr><w:tr>{format_cell('secret', 'FAFAFA', 'auto')}</w:tr>"
    table = '<w:tblPr><w:tblStyle w:val="T"/><w:tblLook w:val="0020"/></w:tblPr>'
    table += '<w:tblGrid><w:gridCol w:w="2000"/><w:gridCol w:w="2000"/></w:tblGrid>'
    word = create_word_file(f"<w:tbl>{table}{rows}</w:tbl><w:p/>", styles=styles)
    rtf = rb"{\rtf1{\colortbl;\red250\green250\blue250;\red0\green0\blue128;}\trowd\clcbpat2\cellx900\cellx1800"
    rtf += rb"\pard\intbl\cf1 Rent\cell secret\cell\row}"
    assert extract_office_text(rtf).text == "Rent"
    assert list_doubts(extract_office_text(word)) == [("covered", "Rent secret"), ("covered", "secret")]


def test_smart_art_is_read():
    drawing = '<w:r><w:drawing><relIds r:dm="diagramData"/></w:drawing></w:r>'
    content = create_word_file(format_paragraph(drawing), diagramData="<pt><t><p><r><t>Rent</t></r></p></t></pt>")
    assert extract_office_text(content).text == "Rent"


def test_format_is_detected_from_the_content():
    assert extract_office_text(b"<!DOCTYPE html><html><p>Rent<p hidden>secret").text == "Rent"
    with pytest.raises(ValueError, match="is not a Word"):
        extract_office_text(b"\x07 damaged")


def test_symbol_fonts_are_decoded():
    symbols = '<w:r><w:sym w:font="Wingdings" w:char="F0FE"/><w:sym w:font="Symbol" w:char="F0B3"/></w:r>'
    word = create_word_file(format_paragraph(symbols, "5 ", ("m", '<w:rFonts w:ascii="Symbol"/>'), "g"))
    rtf = rb"{\rtf1{\fonttbl{\f0 Arial;}{\f1\fcharset2{\*\panose 05}Symbol;}{\f2 Wingdings;}}{\f2\u-3842\'3f}"
    rtf += rb'{\field{\*\fldinst{\f0 SYMBOL 179 \\f "Symbol" \\s 12}}{\fldrslt\f1\fs24}}5 {\f1 m}g\par}'
    assert extract_office_text(word).text == extract_office_text(rtf).text == "☑≥5 μg"


def test_rtf_numbers_are_the_saved_labels():
    content = rb"{\rtf1{\listtext 1.3\tab}\pard\ls1 Rent\par"
    content += rb"\trowd\cellx900{\listtext (a)\tab}\pard\intbl\ls1 Tax\cell\row}"
    assert extract_office_text(content).text == "1.3\tRent\n(a)\tTax"


def test_legibility_follows_styles():
    white = '<w:rPr><w:color w:val="FFFFFF"/></w:rPr>'
    styles = f'<w:style w:styleId="White">{white}</w:style>'
    styles += f'<w:style w:styleId="Band"><w:pPr><w:shd w:fill="000080"/></w:pPr>{white}</w:style>'
    body = format_paragraph(("secret", '<w:rStyle w:val="White"/>'))
    body += format_paragraph("Rent", properties='<w:pStyle w:val="Band"/>')
    assert extract_office_text(create_word_file(body, styles=styles)).text == "Rent"
    assert extract_html_text('<p style="font-size:0"><b style="font-size:9pt">Rent</b><b>secret</b>').text == "Rent"


def test_word_text_boxes_fields_and_special_characters():
    box = f"<v:textbox><w:txbxContent>{format_paragraph('Box')}</w:txbxContent></v:textbox>"
    body = format_paragraph(
        "<w:r><w:t>A non</w:t><w:noBreakHyphen/><w:t>party_*</w:t><w:tab/></w:r>",
        '<w:fldSimple w:instr="REF x"><w:r><w:t>2.1</w:t></w:r></w:fldSimple>',
        f'<w:r><w:pict><v:shape style="width:90pt;height:30pt">{box}</v:shape></w:pict></w:r>',
    )
    assert extract_office_text(create_word_file(body)).text.split() == ["A", "non-party_*", "2.1", "Box"]


def test_open_document_text_that_is_not_displayed_is_skipped():
    named = (
        '<style:style style:name="Note" style:family="text"><style:text-properties text:display="none"/></style:style>'
    )
    automatic = '<style:style style:name="T1" style:family="text" style:parent-style-name="Note"/>'
    body = (
        '<text:p>Rent <text:span text:style-name="T1">secret</text:span>is <office:annotation><text:p>secret</text:p>'
        '</office:annotation>due.</text:p><text:section text:display="none"><text:p>secret</text:p></text:section>'
    )
    assert extract_office_text(create_open_document(body, automatic, named)).text == "Rent is due."


def test_open_document_list_resumes_at_a_deeper_level():
    def format_list(content, attributes=""):
        return f"<text:list {attributes}><text:list-item>{content}</text:list-item></text:list>"

    levels = "".join(
        f'<text:list-level-style-number text:level="{level}" style:num-format="1" text:display-levels="{level}"/>'
        for level in (1, 2)
    )
    body = format_list("<text:p>Rent</text:p>" + format_list("<text:p>Sum</text:p>"), 'text:style-name="L"')
    body += "<text:p>Text</text:p>"
    body += format_list(format_list("<text:p>Date</text:p>"), 'text:style-name="L" text:continue-numbering="true"')
    content = create_open_document(body, f'<text:list-style style:name="L">{levels}</text:list-style>')
    assert extract_office_text(content).text == "1 Rent\n1.1 Sum\nText\n1.2 Date"


def test_rtf_text_that_is_not_displayed_is_skipped():
    content = (
        rb"{\rtf1\ansi Rent {\v secret{\strike0 secret \}}{\footnote\plain secret}}\v secret\v0 is "
        rb"{\deleted secret}\strike secret\plain past\_due.{\*\annotation secret}\par}"
    )
    assert extract_office_text(content).text == "Rent is past-due."


def test_binary_word_file_has_the_displayed_text():
    """LibreOffice saved the file. It hides or deletes SECRET 15 times, and has symbols and a number in a table."""
    extraction = extract_office_text(
        gzip.decompress(Path(__file__).parent.joinpath("testdata/hidden_text.doc.gz").read_bytes())
    )
    assert extraction.text.replace("Pay within thirty days.\n", "").splitlines() == [
        *("Pay.", "Head", "Pay.", "Fee ≥ 5 ☑ Müller €", "1. One", "2. Two\tx", "3. Three", "- Dot", "See Acme"),
        *("Pay.", "Pay within thirty days."),
    ]
    assert extraction.omissions["partly hidden"].startswith("84 characters")


def test_html_text_that_is_not_displayed_is_skipped():
    markup = """<style><!-- /* x */ p::before, span.note {display: none} --></style><!-- secret -->
        <ol type="a" start="2"><li><p>Rent <del>secret</del><span class="note">secret</span>is due.</p><li hidden>secret
        <li>Tax<b style="TEXT-DECORATION: line-through">secret</b></ol><table><tr><td>Fee</td><td>5</td></tr></table>"""
    assert extract_html_text(markup).text == "b. Rent is due.\nc. Tax\nFee 5"


def test_number_that_is_alone_in_its_cell_is_read():
    number = format_paragraph("", properties=format_number(1))
    row = f"<w:tr><w:tc>{number}</w:tc><w:tc>{format_paragraph('Rent')}</w:tc></w:tr>"
    content = create_word_file(f"<w:tbl>{row * 2}</w:tbl>", numbering=NUMBERING)
    assert extract_office_text(content).text == "1.\tRent\n2.\tRent"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the text of a picture is not read")
def test_text_of_a_metafile_picture_is_read():
    window = struct.pack("<IHhh", 5, 0x020C, 100, 400)
    records = window + struct.pack("<IHh4shh", 8, 0x0521, 4, b"Rent", 40, 10) + struct.pack("<IH", 3, 0)
    picture = struct.pack("<HHHIHIH", 1, 9, 0x300, 9 + len(records) // 2, 0, 8, 0) + records
    content = rb"{\rtf1 Tax\par{\pict\wmetafile8\picw400\pich100\picwgoal8000\pichgoal2000 %s}\par}"
    assert extract_office_text(content % picture.hex().encode()).text.split() == ["Tax", "Rent"]
