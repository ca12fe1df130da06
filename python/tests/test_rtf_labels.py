"""Omitting the stored label of an RTF paragraph removes no other text."""

import pytest

from sparsemerge.documents.office import extract_office_text
from sparsemerge.documents.rtf import prepare_rtf

LABEL = rb"{\listtext\pard\plain %d.\tab}"


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        (rb"Rent{\deleted\par}%s\pard\ls1{\deleted secret}" % (LABEL % 1), "Rent"),
        (rb"Rent{\deleted\par%s}\pard\ls1{\deleted secret}" % (LABEL % 1), "Rent"),
        (rb"%s\ls1{\deleted secret\par%s}Rent" % (LABEL % 1, LABEL % 2), "2.\tRent"),
    ],
)
def test_only_the_label_is_skipped_beside_a_deleted_paragraph_mark(body, expected):
    assert extract_office_text(rb"{\rtf1\pard %s\par}" % body).text == expected


def test_bookmark_count_is_limited():
    content = rb"{\rtf1 %s}" % b"".join(LABEL % number + rb"Rent\par" for number in range(30000))
    assert prepare_rtf(content).count(b"bkmkstart") <= 5000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="labels after MAXIMUM_BOOKMARK_COUNT have no bookmark")
def test_struck_label_after_the_bookmark_limit_is_skipped(monkeypatch):
    monkeypatch.setattr("sparsemerge.documents.rtf.MAXIMUM_BOOKMARK_COUNT", 1)
    content = rb"{\rtf1\pard %sRent\par%s{\strike secret}\par}" % (LABEL % 1, LABEL % 2)
    assert extract_office_text(content).text == "1.\tRent"


@pytest.mark.parametrize(
    "preceding",
    [
        pytest.param(rb"\cbpat1{\cf2 Title}", id="shading"),
        pytest.param(rb"\pvpg\phpg\posx2000\posy6000\absw3000\absh-280 Title", id="frame"),
    ],
)
def test_numbered_paragraph_inherits_no_properties_of_the_preceding_one(preceding):
    header = rb"\rtf1{\colortbl;\red0\green0\blue0;\red255\green255\blue255;}\pard Lease\par"
    paragraph = LABEL % 1 + rb"\pard\plain\ls1 Rent is due {\cf2 secret}\par"
    text = extract_office_text(rb"{%s\pard%s\par%s\pard End\par}" % (header, preceding, paragraph)).text
    assert sorted(filter(None, text.splitlines())) == ["1.\tRent is due", "End", "Lease", "Title"]


@pytest.mark.parametrize("separator", [rb"\page ", rb"\column ", rb"{\deleted\page}"])
@pytest.mark.parametrize("deletion", [rb"{\deleted secret}", rb"{\strike secret}"])
def test_label_is_read_before_deleted_text_and_a_page_break(deletion, separator):
    template = rb"{\rtf1\pard %s\ls1%s%sRent\par}"
    extraction = extract_office_text(template % (LABEL % 1, deletion, separator))
    assert extraction.text == "1.\tRent"
    assert extraction == extract_office_text(template % (LABEL % 1, deletion, b""))


@pytest.mark.parametrize(
    "separator",
    [
        rb"\par\page",
        rb"\page\par",
        rb"{\deleted\page\par}\pard",
        rb"\page{\strike secret}\par",
        rb"{\strike \\page}\par\page",
        rb"\page\par\pard\pvpg\posx2000\posy6000\absw3000",
    ],
)
def test_deleted_label_is_skipped_if_the_text_after_a_page_break_is_another_paragraph(separator):
    content = rb"{\rtf1\pard Lease\par%s\ls1{\deleted secret}%s Rent\par}" % (LABEL % 1, separator)
    assert extract_office_text(content).text == "Lease\nRent"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the text after the break may be another paragraph's")
@pytest.mark.parametrize("remainder", [rb"\page\page Rent", rb"\page Rent{\deleted\par}", rb"\page Rent\sect"])
def test_label_is_read_before_two_page_breaks_or_without_a_paragraph_mark(remainder):
    content = rb"{\rtf1\pard %s\ls1{\deleted secret}%s\par}" % (LABEL % 1, remainder)
    assert "1." in extract_office_text(content).text
