"""The stored label of an RTF paragraph is text, so it may outlast the hidden text of its paragraph."""

import pytest
from document_files import list_doubts

from sparsemerge.documents.office import extract_office_text

LABEL = rb"{\listtext\pard\plain %d.\tab}"


@pytest.mark.parametrize("control_word", [rb"\strike", rb"\striked1", rb"\v", rb"\fs2"])
def test_omitted_text_is_doubtful_only_in_a_file_with_labels(control_word):
    template = rb"{\rtf1\pard %s{%s secret}\par Rent\par}"
    numbered, plain = (extract_office_text(template % (label, control_word)) for label in (LABEL % 1, b""))
    assert (numbered.text, list_doubts(numbered)) == ("1.\nRent", [("markup", "")])
    assert (plain.text, plain.doubts) == ("Rent", ())


def test_labels_without_omitted_text_are_not_doubtful():
    extraction = extract_office_text(rb"{\rtf1\pard %s\ls1 Rent\par}" % (LABEL % 1))
    assert (extraction.text, extraction.doubts) == ("1.\tRent", ())
