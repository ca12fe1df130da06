"""A rule removes the glyphs that it strikes, whatever is at its ends. Other rules remove nothing."""

import itertools

import pytest
from document_files import create_pdf, create_word_file, draw_lines, format_paragraph

from sparsemerge.documents.pdf import extract_pdf_text
from sparsemerge.documents.renderers import convert_with_libreoffice, print_with_chromium

KEPT_LINE = draw_lines("Rent", top=780)
# From 120 to 156 points, on the baseline at 740.
SECRET = draw_lines("secret", left=120)


def draw_script(text, left, baseline):
    """Returns PDF operators for 6 pt Courier, whose characters are 3.6 pt wide."""
    return f"BT /C 6 Tf {left} {baseline} Td ({text}) Tj ET "


def draw_rule(left, right, middle=742.7):
    return f"{left} {middle - 0.25} {right - left} 0.5 re f "


@pytest.mark.parametrize(
    "operators",
    [
        pytest.param(SECRET + draw_script("st", 156, 744) + draw_rule(120, 163.2), id="superscript"),
        pytest.param(SECRET + draw_script("2", 156, 737) + draw_rule(120, 159.6), id="subscript"),
        pytest.param(draw_rule(60, 216) + draw_lines(f"{'secret':^26}"), id="spaces"),
        pytest.param(SECRET + draw_rule(60, 156), id="leading tab"),
        pytest.param(SECRET + draw_rule(120, 400), id="trailing tab"),
        pytest.param(
            f"{SECRET} q 0 0 165 842 re W n {draw_rule(120, 168)} Q {draw_lines('ly', left=156)}",
            id="clipped rule between two text objects",
        ),
        pytest.param(SECRET + draw_rule(105, 171), id="overhang at both ends"),
        pytest.param(SECRET + "".join(draw_rule(left, left + 1) for left in range(120, 156, 2)), id="dots"),
        pytest.param(SECRET + "".join(draw_rule(left, left + 3) for left in range(120, 157, 5)), id="dashes"),
        pytest.param(draw_lines(",") + draw_rule(61.5, 64.5), id="comma"),
        pytest.param("BT /C 1 Tf 10 0 0 10 120 740 Tm (secret) Tj ET " + draw_rule(60, 156), id="scaled font"),
    ],
)
def test_struck_glyphs_are_skipped_and_reported(operators):
    extraction = extract_pdf_text(create_pdf(KEPT_LINE + operators))
    assert (extraction.text, list(extraction.omissions)) == ("Rent", ["partly redacted"])


def test_line_annotation_strikes_text_at_any_length():
    entries = "/Annots[<</Subtype/Line/Rect[20 735 570 750]/L[20 743 570 743]>>]"
    assert extract_pdf_text(create_pdf(KEPT_LINE + SECRET, page_entries=entries)).text == "Rent"


def test_line_annotation_strikes_the_upper_half_of_capitals():
    entries = "/Annots[<</Subtype/Line/Rect[115 735 160 750]/L[120 745.4 156 745.4]>>]"
    assert extract_pdf_text(create_pdf(KEPT_LINE + draw_lines("SECRET", left=120), page_entries=entries)).text == "Rent"


def test_narrow_glyphs_between_two_strikes_are_read():
    parts = ["Article ", "X", "I", "V", " has the rate 2", "5", ".", "7", "5%"]
    body = format_paragraph(
        *((part, '<w:sz w:val="20"/>' + "<w:strike/>" * (index % 2)) for index, part in enumerate(parts))
    )
    text = extract_pdf_text(convert_with_libreoffice(create_word_file(body), "pdf", "test")).text
    assert text.replace(" ", "") == "ArticleIhastherate2.5%"


def test_footnote_mark_after_a_strike_is_read():
    operators = SECRET + draw_rule(120, 156) + draw_script("a", 156, 744)
    assert extract_pdf_text(create_pdf(KEPT_LINE + operators)).text == "Rent\na"


@pytest.mark.parametrize(
    "operators",
    [
        pytest.param(SECRET + draw_script("max", 156, 737) + draw_rule(120, 166.8, 738.8), id="underline"),
        pytest.param(
            SECRET + draw_rule(120, 156, 738.8) + draw_script("max", 156, 737) + draw_rule(156, 166.8, 738.8),
            id="underline in parts",
        ),
        pytest.param(
            draw_script("max", 109.2, 737) + SECRET + draw_rule(109.2, 156, 738.8), id="underline from a subscript"
        ),
        pytest.param(draw_rule(118, 300) + SECRET, id="form rule under typed text"),
        pytest.param(SECRET + draw_rule(118, 300, 745.6), id="signature rule above a name"),
        pytest.param(draw_lines("Jo|CEO", left=120) + draw_rule(118, 300, 745.3), id="signature rule and tall glyphs"),
        pytest.param(
            f"q .6 g BT /C 110 Tf .707 .707 -.707 .707 130 500 Tm (DRAFT) Tj ET Q {draw_rule(118, 300)} {SECRET}",
            id="form rule and watermark",
        ),
        pytest.param(SECRET + "".join(draw_rule(left, left + 50) for left in (65, 115, 165)), id="cell borders"),
        pytest.param(
            f"{SECRET} {draw_rule(115, 300)} 115 743 0.5 20 re 300 743 0.5 20 re f", id="border of a low cell"
        ),
        pytest.param(SECRET + f"q 0 0 9 9 re W n {draw_rule(120, 400)} Q", id="clipped rule"),
        pytest.param(f"q 0 750 500 9 re W n {draw_rule(120, 156)} Q {SECRET}", id="overflow of the previous cell"),
        pytest.param(
            draw_lines("a=", left=108)
            + draw_lines("x", "y", left=121, top=746)
            + draw_rule(120, 128)
            + draw_lines("+b", left=128),
            id="fraction bar",
        ),
    ],
)
def test_other_rules_remove_nothing(operators):
    extraction = extract_pdf_text(create_pdf(KEPT_LINE + operators))
    assert (extraction.text.startswith("Rent\n"), extraction.omissions) == (True, {})


def test_justified_paragraph_of_a_redline_is_skipped():
    sentences = "The Seller shall indemnify the Buyer, and pay all losses.  No claim may be brought after May.  " * 8
    body = format_paragraph("Rent") + format_paragraph((sentences, "<w:strike/>"), properties='<w:jc w:val="both"/>')
    assert extract_pdf_text(convert_with_libreoffice(create_word_file(body), "pdf", "test")).text == "Rent"


def test_text_under_a_much_longer_strike_is_skipped():
    assert extract_pdf_text(create_pdf(KEPT_LINE + SECRET + draw_rule(60, 216))).text == "Rent"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a form or table draws the same rule")
@pytest.mark.parametrize(
    "operators",
    [
        pytest.param(draw_rule(118, 300) + SECRET, id="form rule"),
        pytest.param(SECRET + draw_rule(20, 570), id="table rule"),
        pytest.param(SECRET + "".join(draw_rule(left, left + 50) for left in (65, 115, 165)), id="cell borders"),
    ],
)
def test_text_under_a_strike_that_looks_like_another_rule_is_skipped(operators):
    assert extract_pdf_text(create_pdf(KEPT_LINE + operators)).text == "Rent"


def test_strike_before_its_text_under_a_curved_clipping_path_is_skipped():
    clip = "20 20 m 570 20 l 570 800 l 570 820 570 820 550 820 c 20 820 l h W n"
    assert extract_pdf_text(create_pdf(f"{KEPT_LINE} q {clip} {draw_rule(120, 156)} {SECRET} Q")).text == "Rent"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the underline has the position of a strike")
def test_underlined_subscript_without_an_underlined_base_is_read():
    operators = draw_lines("CO", left=108) + draw_script("max", 120, 737) + draw_rule(120, 130.8, 738.8)
    assert "max" in extract_pdf_text(create_pdf(KEPT_LINE + operators)).text


def draw_redline(*lines, left=60, top=740):
    """Returns PDF operators for `lines`, with a strike through the text between each pair of bars."""
    operators = draw_lines(*(line.replace("|", "") for line in lines), left=left, top=top)
    for index, line in enumerate(lines):
        ends = [left + 6 * count for count in itertools.accumulate(map(len, line.split("|")))]
        for start, end in zip(ends[::2], ends[1::2], strict=False):
            operators += draw_rule(start, end, top + 2.7 - 13 * index)
    return operators


def list_unstruck_words(lines):
    return [word for line in lines for word in "".join(line.split("|")[::2]).split()]


@pytest.mark.parametrize(
    "lines",
    [
        pytest.param(
            [
                "This lease may |under no terms| not be assigned without",
                "consent of the |first or the| other party to it.",
            ],
            id="strikes inside the lines",
        ),
        pytest.param(
            [
                "This lease may |under no terms at any time|",
                "|be sold to a third party or| not be assigned",
                "without the consent |in writing or by mail|",
                "|of the agent or the lender| of the other party.",
            ],
            id="strikes at the ends of the lines",
        ),
    ],
)
def test_strikes_on_adjacent_lines_keep_the_word_order(lines):
    assert extract_pdf_text(create_pdf(draw_redline(*lines))).text.split() == list_unstruck_words(lines)


def test_strikes_at_a_gutter_do_not_join_the_columns():
    left_lines = ["The tenant shall pay |all of|", "the rent on the first |weekday|", "day of each month."]
    right_lines = ["|Only| The landlord shall repair", "|all of| the roof and all of", "the outer walls."]
    operators = "".join(
        draw_redline(left_line, top=740 - 13 * index) + draw_redline(right_line, left=270, top=740 - 13 * index)
        for index, (left_line, right_line) in enumerate(zip(left_lines, right_lines, strict=True))
    )
    assert extract_pdf_text(create_pdf(operators)).text.split() == list_unstruck_words(left_lines + right_lines)


@pytest.mark.parametrize("line", ["|ninety days or| 45 |days from today|", "45 |ninety days or days from today|"])
def test_number_in_a_struck_line_is_no_page_number(line):
    lines = ["The notice period, in days, is", line, "after the delivery."]
    assert extract_pdf_text(create_pdf(draw_redline(*lines, left=200))).text.split() == list_unstruck_words(lines)


def test_page_number_after_a_struck_one_is_skipped():
    assert extract_pdf_text(create_pdf(KEPT_LINE + draw_redline("|11|12", left=285, top=40))).text == "Rent"


@pytest.mark.parametrize("left", [260, 460])
def test_page_number_beside_struck_words_is_skipped(left):
    assert extract_pdf_text(create_pdf(KEPT_LINE + draw_redline("|Draft two| 1", left=left, top=40))).text == "Rent"


@pytest.mark.parametrize(
    "line_spacing",
    [
        13,
        23,
        pytest.param(60, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="counts as a page number")),
    ],
)
def test_number_in_the_struck_last_line_is_read(line_spacing):
    operators = KEPT_LINE + draw_redline("|ninety days or| 45", top=780 - line_spacing)
    assert extract_pdf_text(create_pdf(operators)).text.split() == ["Rent", "45"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="counts as a number in the last line")
def test_page_number_beside_struck_words_close_to_the_body_is_skipped():
    operators = draw_redline("Rent", top=63) + draw_redline("|Draft two| 1", left=460, top=40)
    assert extract_pdf_text(create_pdf(operators)).text == "Rent"


def test_strike_of_a_table_row_with_empty_cells_is_no_border():
    rules = draw_rule(56, 196) + draw_rule(197.5, 240) + draw_rule(241.5, 400)
    assert extract_pdf_text(create_pdf(KEPT_LINE + draw_lines("secret", left=199) + rules)).text == "Rent"


def test_strike_of_a_table_row_continues_across_the_cell_spacing():
    cells = draw_lines("secret hosting service") + draw_lines("Acme", left=240) + draw_lines("3000", left=310)
    rules = draw_rule(56, 196) + draw_rule(197.5, 304.5) + draw_rule(306, 338)
    assert extract_pdf_text(create_pdf(KEPT_LINE + cells + rules)).text == "Rent"


@pytest.mark.parametrize("character", "/X")
def test_text_under_a_strike_of_characters_is_skipped(character):
    operators = draw_lines("secret sum", left=120) + draw_lines(character * 10, left=120)
    assert extract_pdf_text(create_pdf(KEPT_LINE + operators)).text == "Rent"


@pytest.mark.parametrize(
    "style",
    [
        pytest.param("font-size:11px;text-decoration:line-through wavy", id="wavy"),
        pytest.param("text-decoration:line-through dotted", id="dotted"),
        pytest.param("background:linear-gradient(red,red) 0 55%/100% 1px no-repeat", id="background"),
    ],
)
def test_text_under_a_decorative_strike_is_skipped(style):
    spans = "".join(f'<span style="{style}">{text}</span><br>' for text in ("Seller", "not liable for any delay"))
    markup = f'<body style="font:16px Arial;width:100px;print-color-adjust:exact">Rent<br>{spans}'
    assert extract_pdf_text(print_with_chromium(markup)).text == "Rent"


def test_redline_with_expanded_character_spacing_keeps_its_order():
    line = (
        "The |Seller|Buyer shall give notice|s| and pay the invoice within |30|45 days after delivery. "
        "The agent is |not liable for delay and is |not liable for any loss of profit."
    )
    runs = (
        (part, "<w:strike/>" * (index % 2) + '<w:spacing w:val="40"/>') for index, part in enumerate(line.split("|"))
    )
    text = extract_pdf_text(convert_with_libreoffice(create_word_file(format_paragraph(*runs)), "pdf", "test")).text
    assert "".join(text.split()) == "".join(list_unstruck_words([line]))


def test_text_is_skipped_if_its_last_dash_touches_a_later_word():
    dashes = "".join(f"{left} 743 3 0.6 re f " for left in range(110, 156, 5))
    operators = draw_lines("Rent") + draw_lines("secret", left=120) + dashes + draw_lines("is due", left=156)
    assert extract_pdf_text(create_pdf(operators)).text == "Rent is due"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the last dash is extended by the gap between two dashes")
def test_word_is_read_if_a_dash_overlaps_its_start():
    dashes = "".join(f"{left} 743 3 0.6 re f " for left in range(120, 156, 5))
    operators = draw_lines("Rent") + draw_lines("secret", left=120) + draw_lines("is due", left=156) + dashes
    assert extract_pdf_text(create_pdf(operators)).text == "Rent is due"


def test_word_is_read_if_an_earlier_dash_overlaps_its_start():
    dashes = "".join(draw_rule(left, left + 3) for left in range(120, 156, 5))
    operators = draw_lines("Rent") + SECRET + dashes + draw_lines("is due", left=156)
    assert extract_pdf_text(create_pdf(operators)).text == "Rent is due"


def test_struck_first_letter_in_the_gap_after_the_last_dash_is_skipped():
    dashes = "".join(draw_rule(left, left + 2) for left in range(120, 141, 5))
    operators = "50 Tz " + SECRET + draw_lines("atypical", left=141) + dashes
    assert extract_pdf_text(create_pdf(KEPT_LINE + operators)).text == "Rent\ntypical"
