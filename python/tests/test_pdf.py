import pytest
from document_files import PAGE_IMAGE, create_pdf, draw_lines, list_doubts

from sparsemerge.documents.hyphenation import join_hyphenated_words
from sparsemerge.documents.pdf import extract_pdf_text

COLUMNS = [
    ["The Tenant shall pay the", "rent on the first day of", "each month."],
    ["The Landlord shall keep", "the roof and the walls in", "good repair."],
    ["Either party may end this", "lease by written notice", "to the other."],
]
# "5 million" spans x = 108 to 162.
PRICE_LINE = draw_lines("Pay him 5 million today.")


def read_lines(*pages, **options):
    return extract_pdf_text(create_pdf(*pages, **options)).text.splitlines()


def draw_by_row(columns, offset=0):
    return "".join(
        draw_lines(line, left=40 + 170 * column, top=700 - 13 * row - offset * column)
        for row, lines in enumerate(zip(*columns, strict=True))
        for column, line in enumerate(lines)
    )


@pytest.mark.parametrize(("column_count", "offset"), [(2, 0), (3, 0), (2, 6)])
def test_columns_that_are_drawn_by_row_follow_one_another(column_count, offset):
    title = "LEASE OF THE PREMISES AT 1 MARKET STREET IN YORK"
    page = draw_lines(title, left=40, top=720) + draw_by_row(COLUMNS[:column_count], offset)
    assert read_lines(page) == [title, *(line for column in COLUMNS[:column_count] for line in column)]


def test_table_keeps_its_rows():
    page = draw_by_row([["Rent for the shop", "Rent for the yard"], ["500 euros a month", "80 euros a month"]])
    assert read_lines(page) == ["Rent for the shop 500 euros a month", "Rent for the yard 80 euros a month"]


def test_blocks_that_are_drawn_out_of_order():
    page = draw_lines(*COLUMNS[2], left=320, top=680) + draw_lines(*COLUMNS[1], left=320) + draw_lines(*COLUMNS[0])
    assert read_lines(page) == COLUMNS[0] + COLUMNS[1] + COLUMNS[2]


def test_note_that_is_drawn_first_does_not_reorder_the_columns():
    page = draw_lines("Draft", left=320, top=60) + draw_lines(*COLUMNS[0]) + draw_lines(*COLUMNS[2], top=600)
    assert read_lines(page + draw_lines(*COLUMNS[1], left=320)) == [*COLUMNS[0], *COLUMNS[2], *COLUMNS[1], "Draft"]


def test_small_header_close_to_the_body_is_removed():
    pages = ["BT /C 7 Tf 60 755 Td (York Lease) Tj ET\n" + draw_lines(*lines) for lines in COLUMNS[:2]]
    assert read_lines(*pages) == COLUMNS[0] + COLUMNS[1]


def test_numbered_footer_of_a_single_page_is_removed():
    assert read_lines(draw_lines(*COLUMNS[0]) + draw_lines("Confidential | Page 1 of 1", top=30)) == COLUMNS[0]


def test_unicode_hyphen_is_joined():
    assert join_hyphenated_words("termi\N{HYPHEN}\nnation") == "termination"


@pytest.mark.parametrize("rotation", [0, 90, 180, 270])
@pytest.mark.parametrize("matrix", ["1 0 0 1 0 0", "0 1 -1 0 595 0", "-1 0 0 -1 595 842", "0 -1 1 0 0 842"])
def test_rotation_does_not_change_the_text(rotation, matrix):
    page = f"{matrix} cm " + draw_lines("Rent is", top=500) + draw_lines("due on", left=108, top=500)
    page += draw_lines("Monday.", top=487)
    assert read_lines(page, page_entries=f"/Rotate {rotation}") == ["Rent is due on", "Monday."]


@pytest.mark.parametrize("footer", ["{}", "- {} -", "Page {} of 9", "Lease 2024 | {}", "ABC000{}"])
def test_running_lines_and_watermarks_are_removed(footer):
    watermark = "q 0.7 0.7 -0.7 0.7 200 200 cm " + draw_lines("DRAFT", top=0) + "Q\n"
    pages = [
        draw_lines(footer.format(index + 2), top=30)
        + draw_lines("York Lease", top=810)
        + draw_lines(*lines)
        + watermark
        for index, lines in enumerate(COLUMNS[:2])
    ]
    assert read_lines(*pages) == COLUMNS[0] + COLUMNS[1]


def test_numbered_headings_at_the_top_of_each_page_are_kept():
    pages = [draw_lines(f"ARTICLE {index + 1}", top=790) + draw_lines(*lines) for index, lines in enumerate(COLUMNS)]
    assert read_lines(*pages)[::4] == ["ARTICLE 1", "ARTICLE 2", "ARTICLE 3"]


@pytest.mark.parametrize(
    ("lines", "expected"),
    [
        (
            ["after its termi-", "nation by a third-", "party or non-", "exclusive agent"],
            "after its termination by a third-party or non-exclusive agent",
        ),
        (["within forty-", "five days or a 30-", "day term"], "within forty-five days or a 30-day term"),
        (["co-operate and co-", "operate without and with-", "out"], "co-operate and co-operate without and without"),
        (["both pre-", "and post-closing"], "both pre- and post-closing"),
    ],
)
def test_hyphens_at_line_ends(lines, expected):
    assert " ".join(read_lines(draw_lines(*lines))) == expected


@pytest.mark.parametrize(
    ("page", "annotation"),
    [
        (PRICE_LINE, "<</Subtype/Redact/Rect[162 750 108 736]>>"),
        (PRICE_LINE, "<</Subtype/Square/IC[0 0 0]/C[0 0 0]/Rect[107 735 163 751]>>"),
        (PRICE_LINE, "<</Subtype/StrikeOut/Rect[0 0 595 842]/QuadPoints[108 750 162 750 108 736 162 736]>>"),
        (PRICE_LINE + "108 736 54 14 re f", ""),
        (PRICE_LINE + "1 g 108 736 54 14 re f", ""),
        ("108 736 54 14 re f " + PRICE_LINE, ""),
    ],
)
def test_redacted_text_is_skipped_and_reported(page, annotation):
    extraction = extract_pdf_text(create_pdf(page, page_entries=f"/Annots[{annotation}]"))
    assert (extraction.text, list(extraction.omissions), extraction.doubts) == (
        "Pay him today.",
        ["partly redacted"],
        (),
    )


@pytest.mark.parametrize(
    "operators",
    [
        "1 g {}",
        "3 Tr {}",
        "0.1 0 0 0.1 0 0 cm {}",
        "{} 14 w 55 703 m 170 703 l S",
        "{} 120 0 0 14 55 696 cm BI /W 1 /H 1 /CS /G /BPC 8 ID a EI",
    ],
)
def test_illegible_text_is_skipped(operators):
    assert read_lines(PRICE_LINE + operators.format(draw_lines("secret terms", top=700))) == [
        "Pay him 5 million today."
    ]


def test_thin_glyphs_under_a_transparent_annotation_are_kept():
    page = (
        draw_lines("Art. I", top=700)
        + draw_lines("\N{EM DASH}", left=102, top=700)
        + draw_lines("1.1", left=114, top=700)
    )
    assert read_lines(page, page_entries="/Annots[<</Subtype/Square/Rect[0 0 595 842]>>]") == ["Art. I \N{EM DASH} 1.1"]


def test_white_text_on_a_dark_shape_is_kept():
    assert read_lines("50 736 200 14 re f 1 g " + PRICE_LINE) == ["Pay him 5 million today."]


def test_text_outside_the_page_or_in_a_hidden_layer_is_skipped():
    assert read_lines(PRICE_LINE + draw_lines("secret", left=700) + draw_lines("secret", top=-50)) == [
        "Pay him 5 million today."
    ]
    page = PRICE_LINE + "/OC /Layer BDC " + draw_lines("secret, it is", top=700) + "EMC"
    catalog_entries = "/OCProperties<</OCGs[3 0 R]/D<</OFF[3 0 R]>>>>"
    assert read_lines(page, catalog_entries=catalog_entries, extra_object="<</Type/OCG/Name(Notes)>>") == [
        "Pay him 5 million today."
    ]


def test_form_field_is_read_at_its_position():
    page = draw_lines("Tenant:") + draw_lines("of York", left=250) + draw_lines("Signed", top=700)
    field = "<</Type/Annot/Subtype/Widget/FT/Tx/T(name)/V(Ann Lee)/Rect[110 736 240 750]>>"
    lines = read_lines(
        page, page_entries="/Annots[3 0 R]", catalog_entries="/AcroForm<</Fields[3 0 R]>>", extra_object=field
    )
    assert lines == ["Tenant: Ann Lee of York", "Signed"]


@pytest.mark.parametrize(
    ("entries", "other_annotation"),
    [
        *((entries, "") for entries in ["/F 2", "/F 32", "/Ff 8192", "/DA(/Helv 10 Tf 1 g)", "/DA(/Helv 1 Tf)"]),
        *((entries, "") for entries in ["/Rect[700 736 900 750]", "/Rect[9 9 9 9]", "/OC<</Type/OCG>>"]),
        ("", "<</Subtype/Redact/Rect[100 730 250 760]>>"),
    ],
)
def test_undisplayed_form_value_is_skipped(entries, other_annotation):
    lines = read_lines(
        draw_lines("Tenant:"),
        page_entries=f"/Annots[3 0 R {other_annotation}]",
        catalog_entries="/AcroForm<</Fields[3 0 R]>>",
        extra_object=f"<</Subtype/Widget/FT/Tx/T(name)/V(secret)/DA(/Helv 10 Tf)/Rect[110 736 240 750]{entries}>>",
    )
    assert [line.rstrip("* ") for line in lines] == ["Tenant:"]


@pytest.mark.parametrize("has_field", [False, True])
@pytest.mark.parametrize(
    ("entries", "expected_line"),
    [
        ("/Subtype/FreeText/Rect[60 600 200 620]/AP<</N 3 0 R>>", "Pay him 5 million today."),
        ("/Subtype/Stamp/Rect[107 735 163 751]/AP<</N 3 0 R>>", "Pay him today."),
        ("/Subtype/Stamp/F 1/Rect[107 735 163 751]/AP<</N 3 0 R>>", "Pay him today."),
        ("/Subtype/Stamp/F 32/Rect[107 735 163 751]/AP<</N 3 0 R>>", "Pay him 5 million today."),
        ("/Subtype/Square/IC[0 0 0]/C[0 0 0]/Rect[107 735 163 751]", "Pay him today."),
    ],
)
def test_comment_adds_no_text_and_covers_the_same_text_beside_a_form_field(entries, expected_line, has_field):
    font = "/Resources<</Font<</C<</Type/Font/Subtype/Type1/BaseFont/Courier>>>>>>"
    stream = f"1 g 0 0 56 16 re f 0 g {draw_lines('secret', left=2, top=4)}"
    field = "<</Subtype/Widget/FT/Tx/T(name)/V(Ann)/DA(/Helv 10 Tf)/Rect[60 500 200 514]>>"
    lines = read_lines(
        PRICE_LINE,
        page_entries=f"/Annots[<<{entries}>>{field * has_field}]",
        extra_object=f"<</Subtype/Form/BBox[0 0 56 16]{font}/Length {len(stream)}>>stream\n{stream}\nendstream",
    )
    assert lines == [expected_line] + ["Ann"] * has_field


def test_number_that_remains_alone_in_a_redacted_line_is_read():
    page = draw_lines("Rent") + draw_lines("secret 45 secret", left=250, top=700) + draw_lines("End", top=660)
    assert read_lines(page + "249 696 38 14 re f 309 696 38 14 re f") == ["Rent", "45", "End"]


@pytest.mark.parametrize(
    ("glyphs", "actual_text", "expected"),
    [("XXX", "(410)", "XXX"), ("fi", "<FEFFFB01>", "fi"), ("e", "<FEFF00E9>", "é")],
)
def test_actual_text_adds_no_undisplayed_letters(glyphs, actual_text, expected):
    page = f"BT /C 10 Tf 60 700 Td (Pay ) Tj /Span<</ActualText{actual_text}>> BDC ({glyphs}) Tj EMC ( now) Tj ET"
    assert read_lines(page) == [f"Pay {expected} now"]


def test_short_page_on_a_letterhead_image_is_read():
    lines = [f"{letter * 20} clause" for letter in "abcdefghijklmnopqrstuvwxyz"]
    assert read_lines(PAGE_IMAGE + draw_lines(*lines), PAGE_IMAGE + draw_lines("Signed")) == [*lines, "Signed"]


def test_stamped_scan_is_reported_unless_it_has_ocr_text():
    stamped = PAGE_IMAGE + draw_lines("Digitally signed by Ann Lee", top=820)
    extraction = extract_pdf_text(create_pdf(stamped, PAGE_IMAGE + "3 Tr " + PRICE_LINE))
    assert extraction.text == "Pay him 5 million today."
    assert extraction.omissions["scanned"].startswith("1 of 2 pages")
    assert list_doubts(extraction) == [("ocr", extraction.text)]


def test_form_labels_that_reach_the_margin_are_kept():
    form = "".join(draw_lines("Name and signature", top=top) for top in (400, 100)) + draw_lines("York Lease", top=30)
    assert read_lines(form, form, form) == ["Name and signature"] * 6


def test_header_that_repeats_the_title_is_removed():
    header, title = draw_lines("York Lease", top=810), draw_lines("York Lease", top=500)
    assert read_lines(header + title, header + draw_lines(*COLUMNS[0])) == ["York Lease", *COLUMNS[0]]


def test_text_between_a_background_and_a_large_image_is_read():
    lines = [f"{letter * 20} clause" for letter in "abcdefghijklmnopqrstuvwxyz"]
    image = "q 595 0 0 {} 0 0 cm BI /W 1 /H 1 /CS /G /BPC 8 ID z EI Q\n"
    assert read_lines(image.format(842) + draw_lines(*lines, top=800) + image.format(440)) == lines
