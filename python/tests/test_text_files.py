"""Markdown that may hide text is doubtful, and a wrong encoding is never silent."""

import json

import pytest

from sparsemerge.documents.contracts import read_file
from sparsemerge.documents.tables import ENCODING_PREFIX_BYTES

FRENCH = "Le fournisseur s\N{RIGHT SINGLE QUOTATION MARK}engage à livrer dans un délai de trente jours."
POLISH = "Wykonawca zobowiązuje się świadczyć usługi zgodnie z umową."
HEBREW = "הספק יספק את הסחורה בתוך שלושים ימים ממועד חתימת ההסכם."


def read_content(path, content):
    """Returns the kind of each problem and the text of each contract."""
    path.write_bytes(content)
    return [getattr(result, "kind", None) or result.text for result in read_file(path)]


@pytest.mark.parametrize(
    ("source", "is_doubtful"),
    [
        ("Pay ~~secret ~5%~~ now", True),
        ("Pay <DEL>secret</DEL>", True),
        ("Pay <s/>secret</s>", True),
        ("<div hidden><div>secret</div>\n\nsecret\n\n</div>Pay", True),
        ("<p title='a > b' hidden>secret", True),
        ('<b style="visibility: hidden">secret</b>', True),
        ('<b\nstyle="display : none">secret</b>', True),
        ("Pay\n[//]: # (secret)", True),
        ("[note]: <> (secret)\n\nPay", True),
        ("Pay\r\n\r\n<!-- secret", True),
        ("~~~\nPay ~5% to <Company Name>\n~~~", False),
        ("<b>No</b> hidden fees\n\n[fees]: #fees", False),
    ],
)
def test_markdown_is_read_whole_and_is_doubtful_if_it_may_hide_text(tmp_path, source, is_doubtful):
    (path := tmp_path / "a.md").write_text(source, newline="")
    (contract,) = read_file(path)
    assert (contract.text, contract.reasons) == (source.replace("\r", ""), ("markup",) * is_doubtful)


@pytest.mark.parametrize(
    ("text", "declared", "actual"),
    [
        (POLISH, "iso-8859-2", "iso-8859-2"),
        ("Prix : 500 €", "iso-8859-15", "iso-8859-15"),
        (HEBREW, "windows-1255", "cp1255"),
        ("供應商應交付貨物", "big5", "big5"),
        (FRENCH, "iso-8859-1", "utf-8"),
        (FRENCH, "utf-8", "cp1252"),
    ],
)
def test_declared_encoding_is_obeyed_unless_the_bytes_contradict_it(tmp_path, text, declared, actual):
    markup = f'<!-- <meta charset="koi8-r"> --><meta charset="{declared}"><p>{text}'
    assert read_content(tmp_path / "a.html", markup.encode(actual)) == [text]


def test_stray_byte_affects_only_its_own_character(tmp_path):
    record = json.dumps({"text": FRENCH}, ensure_ascii=False).encode()
    assert read_content(tmp_path / "a.html", b"<!-- \xa9 -->" + FRENCH.encode()) == [FRENCH]
    assert read_content(tmp_path / "a.txt", b"\xa9" + FRENCH.encode()) == ["possibly garbled", f"\ufffd{FRENCH}"]
    assert read_content(tmp_path / "a.jsonl", b'{"text": "\xa9"}\n' + record) == ["unreadable", FRENCH]


def test_character_at_the_end_of_the_prefix_is_utf_8(tmp_path):
    line = '{"text": "é"}'.encode()
    assert read_content(tmp_path / "a.jsonl", b"\n" * (ENCODING_PREFIX_BYTES - line.index(b"\xa9")) + line) == ["é"]


@pytest.mark.parametrize(
    ("text", "encoding", "expected_kind"),
    [(HEBREW, "cp1255", "unreadable"), (POLISH, "iso-8859-2", "possibly garbled")],
)
def test_undeclared_other_encoding_is_reported(tmp_path, text, encoding, expected_kind):
    assert read_content(tmp_path / "a.txt", text.encode(encoding))[0] == expected_kind


@pytest.mark.parametrize(
    ("text", "encoding"), [("Fee: 5 zł", "cp1250"), ("Nájemné č. 5", "cp1250"), ("Kira sözleşmesi", "cp1254")]
)
def test_very_short_file_in_another_code_page_is_right_or_reported(tmp_path, text, encoding):
    assert read_content(tmp_path / "a.txt", text.encode(encoding))[0] in (text, "possibly garbled")


@pytest.mark.parametrize("text", ["Fee: £5", "the tenant\u2019s fee"])
def test_very_short_western_file_with_only_symbols_is_not_reported(tmp_path, text):
    assert read_content(tmp_path / "a.txt", text.encode("cp1252")) == [text]


def test_history_of_an_alpaca_record_precedes_its_instruction(tmp_path):
    record = {"history": [["Rent?", "410"]], "instruction": "Tax?", "output": "5"}
    (text,) = read_content(tmp_path / "a.jsonl", json.dumps(record).encode())
    assert json.loads(text) == {"prompt": "Rent?\n\n410\n\nTax?\n\n", "completion": "5"}
