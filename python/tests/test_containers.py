"""Archives and emails are read once they are approved, within limits, and without what is excluded."""

import io
import stat
import zipfile
from email.message import EmailMessage
from pathlib import Path
from unittest import mock

import pytest
from document_files import create_word_file, format_paragraph
from scan_arguments import create_arguments
from test_excluded_text import PROBLEMS_PATH, SECRET, print_texts, write_text
from test_exclusions import EXCLUSIONS_PATH, PUBLIC, enter_directory, scan_texts
from test_tables import read_items, run_review

from sparsemerge.commands.scan import open_corpus
from sparsemerge.documents import containers, contracts, parallel_reading
from sparsemerge.documents.contracts import Contract

__all__ = ["enter_directory"]

ROOTS = [Path("data/a.zip"), Path("data")]


@pytest.fixture(params=["one job", "one job per member"])
def select_jobs(request, monkeypatch):
    if request.param == "one job per member":
        monkeypatch.setattr(parallel_reading, "MAXIMUM_JOB_ARCHIVE_BYTES", 0)


def create_archive(members, method=zipfile.ZIP_DEFLATED):
    with zipfile.ZipFile(output := io.BytesIO(), "w", method) as archive:
        for name, content in members.items():
            archive.writestr(name, content)
    return output.getvalue()


def create_email(body, attachments=(), sender="Ann <ann@firm.example>", subject="Lease", charset="utf-8"):
    message = EmailMessage()
    message["From"], message["To"], message["Subject"] = sender, "bob@firm.example", subject
    message.set_content(body, charset=charset)
    for name, content in dict(attachments).items():
        message.add_attachment(content, "application", "octet-stream", filename=name)
    return message


def describe_items(name, content):
    items = read_items(name, content)
    problems = {item.location: item.kind for item in items if not isinstance(item, Contract)}
    return problems | {item.identifier: item.text for item in items if isinstance(item, Contract)}


def test_members_of_every_kind_are_read_or_named():
    members = {
        "Leases\\a.docx": create_word_file(format_paragraph("Rent")),
        "b.csv": "client,text\nBolt,Term\n",
        "../c.zip": create_archive({"d.eml": bytes(create_email("Notice", {"Müller.txt": b"Fee"}))}),
        "Leases/": "",
        "__MACOSX/._b.csv": "metadata",
        "Thumbs.db": "metadata",
        "$RECYCLE.BIN/e.txt": "deleted",
        "f.pdf": "damaged",
        "g.xlsx": "sheet",
    }
    assert describe_items("a.zip", create_archive(members)) == {
        "a.zip/Leases/a.docx": "Rent",
        "a.zip/b.csv:2": "Term",
        "a.zip/c.zip/d.eml/body.txt": "Notice",
        "a.zip/c.zip/d.eml/Müller.txt": "Fee",
        "a.zip/$RECYCLE.BIN/e.txt": "skipped",
        "a.zip/f.pdf": "unreadable",
        "a.zip/g.xlsx": "unsupported",
    }


def test_link_in_an_archive_is_reported():
    (entry := zipfile.ZipInfo("link.txt")).external_attr = stat.S_IFLNK << 16
    assert describe_items("a.zip", create_archive({entry: "../a.txt"})) == {"a.zip/link.txt": "skipped"}


def test_email_has_its_displayed_body_and_forwarded_attachments():
    message = create_email("Pay 30 45 €.")
    message.add_alternative("<meta charset=koi8-r><p>Pay <s>30</s> 45 €.", subtype="html", charset="cp1252")
    message.add_attachment(create_email("Grüße", {"a.txt": b"Rent"}, charset="iso-8859-1"))
    assert describe_items("a.eml", bytes(message).replace(b"\n", b"\r\n")) == {
        "a.eml/body.html": "Pay 45 €.",
        "a.eml/attachment.eml/body.txt": "Grüße",
        "a.eml/attachment.eml/a.txt": "Rent",
    }


def nest_archive(content, depth):
    return nest_archive(create_archive({"a.zip": content}), depth - 1) if depth else content


@pytest.mark.parametrize(
    ("name", "content", "expected"),
    [
        ("large.zip", create_archive({"a.txt": b"a" * 2_000_000}), "expands to 2000000 bytes"),
        (
            "many.zip",
            create_archive(dict.fromkeys(["a.zip", "b.zip"], create_archive({"a.txt": b"a" * 600_000}))),
            "expands to 600000",
        ),
        ("deep.zip", nest_archive(create_archive({"a.txt": "a"}), 4), "nested more than 4 deep"),
        ("method.zip", create_archive({"a.txt": "a"}, zipfile.ZIP_BZIP2), "compression method 12"),
        ("password.zip", create_archive({"a.txt": "a"}).replace(b"\x14\0\0\0\x08", b"\x14\0\1\0\x08"), "password"),
        ("truncated.zip", create_archive({"a.txt": "a"})[:-10], "not a zip file"),
        ("binary.eml", bytes(range(256)), "no email headers"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_container_beyond_a_limit_is_refused_before_its_extraction(name, content, expected, monkeypatch):
    monkeypatch.setattr(containers, "MINIMUM_EXPANSION_LIMIT", 1_000_000)
    with mock.patch.object(zipfile.ZipFile, "open", autospec=True, side_effect=zipfile.ZipFile.open) as open_member:
        problems = read_items(name, content)
    assert problems and all(item.kind == "unreadable" and expected in item.detail for item in problems)
    assert "a.txt" not in [call.args[1].filename for call in open_member.call_args_list]


@pytest.mark.usefixtures("select_jobs")
def test_container_and_its_doubtful_member_need_separate_approvals(capfd):
    Path("data/a.zip").write_bytes(create_archive({"a.txt": "Rent", "b.md": "~~30~~ 45", "c.txt": "Term"}))
    Path("data/a.eml").write_bytes(bytes(create_email("Notice")))
    assert print_texts(capfd) == scan_texts() == PUBLIC
    assert PROBLEMS_PATH.read_text().count("quarantined") == 2
    run_review("list")
    paths = [line.strip() for line in capfd.readouterr().out.splitlines() if line.startswith(" ")]
    assert paths == ["data/a.zip/b.md", "data/a.zip", "data/a.eml"]
    run_review("approve", "--reason=archive")
    assert scan_texts() == PUBLIC | {"Rent", "Term"}
    run_review("approve", "a.zip/b.md")
    with open_corpus(create_arguments()) as corpus:
        assert corpus.count_contracts() == 4 and len(corpus.list_privacy_units("text", are_distinct=False))
        run_review("revoke", "--reason=archive")
        assert any(corpus.iterate_file_checks())
    assert scan_texts() == PUBLIC


@pytest.mark.usefixtures("select_jobs")
@pytest.mark.parametrize("is_read_first", [False, True])
@pytest.mark.parametrize("pattern", ["Müller", "data/a.zip/Clients/M*", "a/Clients/*/b.txt"])
def test_pattern_covers_a_member_and_its_text_elsewhere(pattern, is_read_first, capfd):
    content = create_archive({"Clients/MXXller/b.txt": SECRET, "Sales/b.txt": "Rent"})
    Path("data/a.zip").write_bytes(content.replace(b"MXXller", "Müller".encode()))  # Without the flag for UTF-8.
    write_text("data/copy.txt", SECRET[100:])
    if is_read_first:
        scan_texts(data=ROOTS)
    assert print_texts(capfd, exclude=[pattern], data=ROOTS) == scan_texts(pattern, data=ROOTS) == PUBLIC | {"Rent"}


def test_exclusion_follows_text_into_and_out_of_containers():
    other_secret = SECRET.replace("secret", "private")
    write_text("data/Litigation/a.txt", SECRET)
    Path("data/Litigation/b.zip").write_bytes(create_archive({".old/b.txt": other_secret}))
    message = create_email("Notice", {"c.html": f"<p>{SECRET}".encode()})
    Path("data/a.zip").write_bytes(create_archive({"a.eml": bytes(message), "b.csv": f"text\n{other_secret}"}))
    assert scan_texts("Litigation", data=ROOTS) == PUBLIC | {"Notice"}


@pytest.mark.parametrize("pattern", ["*@acme.example", "from=Zoë Acme", "subject=*privileged*"])
def test_pattern_covers_an_email_and_its_attachments_by_a_header(pattern):
    message = create_email("Advice", {"a.txt": SECRET.encode()}, "Zoë Acme <zoe@acme.example>", "Re: PRIVILEGED")
    Path("data/a.zip").write_bytes(create_archive({"a.eml": bytes(message), "b.eml": bytes(create_email("Notice"))}))
    write_text("data/copy.txt", SECRET)
    assert scan_texts(pattern, data=ROOTS) == PUBLIC | {"Notice"}


def test_skipped_member_is_withdrawn_but_its_copy_is_not():
    Path("data/a.zip").write_bytes(create_archive({"Old/a.txt": "Rent", "Old/b.txt": "Draft", "a.txt": "Rent"}))
    assert scan_texts(data=ROOTS) == PUBLIC | {"Rent", "Draft"}
    assert scan_texts(data=ROOTS, skip=["Old"]) == PUBLIC | {"Rent"}
    EXCLUSIONS_PATH.write_text("lifted: skip: Old\n")
    assert scan_texts(data=ROOTS) == PUBLIC | {"Rent", "Draft"}


def test_archive_with_a_damaged_member_is_read_once(monkeypatch):
    Path("data/a.zip").write_bytes(create_archive({"a.txt": "Rent", "b.pdf": "damaged"}))
    assert scan_texts(data=ROOTS) == PUBLIC | {"Rent"}
    monkeypatch.setitem(contracts.EXTRACTORS, ".pdf", lambda *_: Path("was_read").touch())
    assert scan_texts("public.txt", data=ROOTS) == {"Rent"}
    assert not Path("was_read").exists()
