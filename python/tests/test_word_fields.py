"""The results that a Word field stores but does not display."""

import pytest
from document_files import create_word_file, format_paragraph

from sparsemerge.documents.office import extract_office_text

BEGIN, SEPARATE, END = (f'<w:r><w:fldChar w:fldCharType="{kind}"/></w:r>' for kind in ("begin", "separate", "end"))


def begin_field(instruction):
    return f"{BEGIN}<w:r><w:instrText>{instruction}</w:instrText></w:r>"


def read_paragraphs(*paragraphs):
    return extract_office_text(create_word_file("".join(format_paragraph(*runs) for runs in paragraphs))).text


@pytest.mark.parametrize(
    ("instruction", "expected_text"),
    [(" SET fee 9", "Pay now"), ("ask fee Which?", "Pay now"), ("REF SET ", "Pay 9 now"), ("SETTLED", "Pay 9 now")],
)
def test_stored_value_is_read_only_if_its_field_displays_it(instruction, expected_text):
    simple_field = f'<w:fldSimple w:instr="{instruction}"><w:r><w:t xml:space="preserve">9 </w:t></w:r></w:fldSimple>'
    assert read_paragraphs(["Pay ", simple_field, "now"]) == expected_text
    assert read_paragraphs(["Pay ", begin_field(instruction), SEPARATE, "9 ", END, "now"]) == expected_text


@pytest.mark.parametrize("start", [begin_field("IF 1 = 2"), begin_field("IF 1 = 2") + begin_field("REF a") + SEPARATE])
def test_instruction_with_several_paragraphs_is_not_read(start):
    nested_field = [*([] if SEPARATE in start else [begin_field("REF a"), SEPARATE]), "secret", END]
    assert read_paragraphs(["Pay", start], [*nested_field, SEPARATE, "rent"], ["now", END]) == "Pay\nrent\nnow"


def test_stored_value_with_several_paragraphs_is_not_read():
    assert read_paragraphs([begin_field("SET a b"), SEPARATE, "secret"], ["secret", END, "Pay"]) == "Pay"


@pytest.mark.parametrize("start", [begin_field("PAGE"), begin_field("SET a b") + SEPARATE])
@pytest.mark.parametrize(("before", "after"), [("", ""), (END, ""), ("", f"<w:del>{END}</w:del>")])
def test_field_without_an_end_does_not_hide_later_paragraphs(start, before, after):
    paragraphs = (["Pay", before, start], [begin_field("REF a"), SEPARATE, "rent", END], ["now", after])
    assert read_paragraphs(*paragraphs) == "Pay\nrent\nnow"
