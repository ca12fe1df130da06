import json
import lzma
import os

import docx
import pytest
from document_files import create_open_document, create_word_file, format_paragraph
from docx.oxml import parse_xml
from docx.oxml.ns import nsdecls
from matplotlib import rc_context
from matplotlib.figure import Figure
from PIL import Image

from sparsemerge.documents.contracts import Contract, Problem, read_contracts
from sparsemerge.errors import SparsemergeError

LINES = ["Müller & Söhne shall pay €500 under § 7.", "“Term” means five years."]
TEXT = "\n".join(LINES)
ESCAPED_LINES = [line.replace("&", "&amp;") for line in LINES]
RTF = (
    rb"{\rtf1\ansi M\'fcller & S\u246?hne shall pay \'80500 under \'a7 7.\par"
    rb"\ldblquote Term\rdblquote  means five years.}"
)
RECORD = json.dumps({"text": TEXT}, ensure_ascii=False).encode()


def write_pdf(path):
    figure = Figure()
    figure.text(0.1, 0.5, TEXT)
    with rc_context({"pdf.fonttype": 42}):
        figure.savefig(path)


def write_docx(path):
    document = docx.Document()
    paragraph = document.add_paragraph("Müller & Söhne shall ")._p
    for wrapper, element, text in [
        ("del", "delText", "not "),
        ("ins", "t", "pay €500 "),
        ("hyperlink", "t", "under § 7."),
    ]:
        run = f'<w:r><w:{element} xml:space="preserve">{text}</w:{element}></w:r>'
        paragraph.append(parse_xml(f"<w:{wrapper} {nsdecls('w')}>{run}</w:{wrapper}>"))
    document.add_table(1, 1).cell(0, 0).text = LINES[1]
    document.save(path)


def write_scanned_docx(path):
    Image.new("L", (9, 9)).save(path, "PNG")
    document = docx.Document()
    document.add_picture(str(path))
    document.save(path)


def create_file(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    content(path) if callable(content) else path.write_bytes(content)


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.txt", TEXT.encode()),
        ("WINDOWS.TXT", (TEXT + "\n").replace("\n", "\r\n").encode("utf-8-sig")),
        ("spaces.txt", TEXT.replace(" ", "\xa0").replace("\n", " \n").encode()),
        ("decomposed.md", TEXT.replace("ü", "u\u0308").encode()),
        (os.fsdecode(b"latin-\xfc.txt"), TEXT.encode()),
        ("western.txt", TEXT.encode("cp1252")),
        ("notepad.txt", TEXT.encode("utf-16")),
        ("no-mark.txt", TEXT.encode("utf-16-le")),
        ("powershell.jsonl", (RECORD.decode() + "\r\n").encode("utf-16")),
        ("western.jsonl", RECORD.decode().encode("cp1252")),
        ("late.jsonl", b"\n" * (1 << 20) + RECORD),
        (
            "a.htm",
            "<title>Name</title><script type=application/json>x</script><p>{}<p>{}".format(*ESCAPED_LINES).encode(
                "cp1252"
            ),
        ),
        ("a.odt", create_open_document("".join(f"<text:p>{line}</text:p>" for line in ESCAPED_LINES))),
        ("a.rtf", RTF),
        ("rtf.doc", RTF),
        ("strict.docm", create_word_file("".join(map(format_paragraph, ESCAPED_LINES)), is_strict=True)),
        ("a.docx", write_docx),
        ("a.pdf", write_pdf),
        ("a.jsonl", b"\xef\xbb\xbf" + RECORD + b"\r\n\r\n"),
        ("a.jsonl.xz", lzma.compress(RECORD)),
    ],
    ids=lambda value: ascii(value) if isinstance(value, str) else "",
)
def test_every_format_gives_the_same_text(tmp_path, name, content):
    create_file(tmp_path / "client" / "2024" / name, content)
    (contract,) = read_contracts(tmp_path)
    assert contract.text == TEXT


@pytest.mark.parametrize(
    ("name", "content", "expected_kind"),
    [
        ("zero.docx", b"", "empty"),
        ("blank.txt", b" \r\n", "empty"),
        ("blank.jsonl", b"\n", "empty"),
        ("binary.txt", bytes(range(256)) * 9, "unreadable"),
        ("damaged.pdf", b"%PDF-1.7 truncated", "unreadable"),
        ("damaged.docx", b"PK truncated", "unreadable"),
        ("damaged.jsonl.xz", lzma.compress(RECORD)[:30], "unreadable"),
        ("link.txt", lambda path: path.symlink_to("absent"), "unreadable"),
        ("pipe.txt", os.mkfifo, "unreadable"),
        ("scan.pdf", Image.new("L", (99, 99)).save, "scanned"),
        ("scan.docx", write_scanned_docx, "scanned"),
        ("sheet.xlsx", b"content", "unsupported"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_unusable_file_is_named(tmp_path, name, content, expected_kind):
    create_file(tmp_path / name, content)
    (problem,) = read_contracts(tmp_path)
    assert (problem.location, problem.kind) == (str(tmp_path / name), expected_kind)


def test_bad_json_lines_are_named_and_the_others_are_read(tmp_path):
    path = tmp_path / "a.jsonl"
    path.write_bytes(b"\n".join([RECORD, b"{broken", b'{"body": "x"}', b'{"text": "\\ud800"}', b"[]", RECORD]))
    items = list(read_contracts(path))
    assert [type(item) for item in items] == [Contract, Problem, Problem, Problem, Problem, Contract]
    assert [item.location for item in items[1:-1]] == [f"{path}:{number}" for number in (2, 3, 4, 5)]


def test_hidden_markdown_is_quarantined(tmp_path):
    create_file(tmp_path / "redline.md", f"~~old text~~{TEXT}<!-- note -->".encode())
    (problem,) = read_contracts(tmp_path)
    assert problem.kind == "quarantined"


def test_link_cycle_is_read_once(tmp_path):
    create_file(tmp_path / "nested" / "a.txt", TEXT.encode())
    (tmp_path / "nested" / "cycle").symlink_to(tmp_path)
    assert len(list(read_contracts(tmp_path))) == 1


def test_missing_path_is_an_error(tmp_path):
    with pytest.raises(SparsemergeError, match="does not exist"):
        list(read_contracts(tmp_path / "absent"))


def test_short_english_text_is_read_as_windows_1252(tmp_path):
    text = "Fee: £100 \N{EN DASH} “net”"
    (tmp_path / "a.txt").write_text(text, "cp1252")
    assert [contract.text for contract in read_contracts(tmp_path)] == [text]
