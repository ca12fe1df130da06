"""An excluded file whose text is unknown still withholds its copies, or stops the trainer."""

import contextlib
import errno
import json
import time
import zipfile
from pathlib import Path

import pytest
from document_files import create_word_file, format_paragraph
from test_containers import create_archive
from test_corpus import list_texts
from test_excluded_text import SECRET, generate_secret, print_texts, write_text
from test_exclusions import PUBLIC, create_link, enter_directory, scan_texts, write_files

from sparsemerge.documents import containers, contracts, listing, sources, tables
from sparsemerge.documents.corpus import Corpus
from sparsemerge.documents.selection import Selection
from sparsemerge.errors import SparsemergeError

__all__ = ["enter_directory"]

DOCUMENT = create_word_file(format_paragraph((SECRET, "")))


def create_encrypted_archive(content, name="a.docx"):
    """Sets the flag in the central directory, which a password leaves readable."""
    archive = bytearray(create_archive({name: content}))
    archive[archive.rindex(b"PK\x01\x02") + 8] |= containers.ENCRYPTION_FLAG
    return bytes(archive)


FILES = {
    "a.docx.bak": DOCUMENT,
    "a": DOCUMENT,
    "backup.zip": create_archive({"a.wbk": DOCUMENT}),
    "encrypted.zip": create_encrypted_archive(DOCUMENT),
}


@pytest.mark.parametrize("name", FILES)
@pytest.mark.parametrize("order", ["together", "copy first", "copy last", "running trainer"])
def test_identical_copy_of_an_excluded_file_without_text_is_withheld(name, order, capsys):
    write_files("data/Litigation/other.txt")
    original_path, copy_path = Path("data/Litigation", name), Path("data/copy.docx")
    if order == "copy last":
        original_path.write_bytes(FILES[name])
        scan_texts("Litigation")
        original_path.unlink()
    copy_path.write_bytes(DOCUMENT)
    if order in ("copy first", "running trainer"):
        assert scan_texts("Litigation") > PUBLIC
    if order != "copy last":
        original_path.write_bytes(FILES[name])
    if order == "running trainer":
        files = Selection(Path("data"), ["Litigation"], Path("member"), is_review=True).iterate_unread_files()
        with contextlib.closing(Corpus(Path("member/corpus.sqlite"))) as corpus:
            assert corpus.withhold_files(Path("data"), ["Litigation"], list(filter(None, files)))
            assert list_texts(corpus) == PUBLIC
    assert set(print_texts(capsys, exclude=["Litigation"])) == scan_texts("Litigation") == PUBLIC


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.txt", b"a " * 3000),
        ("a.jsonl", json.dumps({"text": "a " * 3000}).encode()),
        ("a.eml", b"Subject: a\n\n" + b"a " * 3000),
        ("member.zip", create_archive({"a.txt": b"a " * 3000})),
        ("expansion.zip", create_archive({"a.txt": b"a " * 1_000_000})),
        ("expansion.docx", create_word_file(format_paragraph(("a " * 1000, "")))),
        ("embedding.docx", create_word_file("<w:altChunk/>")),
        ("method.zip", create_archive({"a.txt": SECRET}, zipfile.ZIP_BZIP2)),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_intact_excluded_file_beyond_a_limit_stops_each_scan_until_it_is_skipped(name, content, monkeypatch):
    for module in (containers, contracts, sources, tables):
        monkeypatch.setattr(module, "MAXIMUM_CONTRACT_BYTES", 5000)
    monkeypatch.setattr("sparsemerge.documents.package.MAXIMUM_EXPANDED_BYTES", 2000)
    monkeypatch.setattr(containers, "MINIMUM_EXPANSION_LIMIT", 1_000_000)
    write_files("data/Litigation/other.txt")
    Path("data/Litigation", name).write_bytes(content)
    for _ in range(2):
        with pytest.raises(SparsemergeError, match=f"copies of their text would be trained on.*{name}.*--skip"):
            scan_texts("Litigation")
    assert scan_texts("Litigation", skip=[name]) == PUBLIC


@pytest.mark.parametrize("name", ["a.jsonl.bak", "a.JSONL~"])
def test_excluded_backup_of_a_table_withholds_its_records(name):
    write_files("data/Litigation/other.txt")
    for path in (f"data/Litigation/{name}", "data/a.jsonl"):
        Path(path).write_text(json.dumps({"text": SECRET}))
    assert scan_texts("Litigation") == PUBLIC


def test_excluded_member_that_could_have_no_text_stops_no_scan():
    write_files("data/Litigation/other.txt")
    Path("data/Litigation/a.zip").write_bytes(create_archive({"a.jpg": b"picture"}, zipfile.ZIP_BZIP2))
    assert scan_texts("Litigation") == PUBLIC


def test_experiment_can_skip_an_unreadable_file_of_production():
    write_files("data/Litigation/other.txt")
    Path("member/member.toml").touch()
    scan_texts("Litigation")
    Path("data/Litigation/a.zip").write_bytes(create_archive({"a.txt": SECRET}, zipfile.ZIP_BZIP2))
    with pytest.raises(SparsemergeError, match=r"--skip.*data-roots\.json"):
        scan_texts(data="data/Sales", experiment="trial")
    with pytest.raises(SparsemergeError, match="matches nothing"):
        scan_texts(data="data/Sales", experiment="trial", skip=["b.zip"])
    assert scan_texts(data="data/Sales", experiment="trial", skip=["a.zip"]) == PUBLIC


def test_table_beyond_a_limit_stops_each_scan_only_with_a_pattern_for_fields():
    write_files("data/Litigation/other.txt")
    record = json.dumps({"client": "Acme", "text": SECRET})
    Path("data/2019.zip").write_bytes(create_archive({"a.jsonl": record}, zipfile.ZIP_BZIP2))
    Path("data/2025.jsonl").write_text(json.dumps({"client": "Acme", "text": "Fee"}))
    assert scan_texts("Litigation") == PUBLIC | {"Fee"}
    assert not any(Selection(Path("data"), ["Litigation"], Path("member"), is_review=True).iterate_unread_files())
    for _ in range(2):
        with pytest.raises(SparsemergeError, match=r"2019\.zip/a\.jsonl.*--skip"):
            scan_texts("client=Acme")
    assert scan_texts(skip=["2019.zip"]) == PUBLIC


def test_inaccessible_excluded_file_of_an_unsupported_format_stops_the_scan_only_if_it_is_a_backup(monkeypatch):
    def open_file(path):
        if "Litigation" in path.parts:
            raise PermissionError(errno.EACCES, "archived")
        return path.open("rb")

    write_files("data/Litigation/a.mp4")
    with monkeypatch.context() as context:
        context.setattr("sparsemerge.documents.storage.open_file", open_file)
        assert scan_texts("Litigation") == PUBLIC
        write_files("data/Litigation/a.docx.bak")
        with pytest.raises(SparsemergeError, match=r"1 excluded paths.*a\.docx\.bak"):
            scan_texts()
    Path("data/copy.txt").write_text("data/Litigation/a.mp4")
    assert scan_texts() == PUBLIC


def test_excluded_link_stops_the_scan_until_its_target_has_been_read():
    write_text("data/copy.txt", SECRET)
    write_text("unmounted/a.txt", SECRET)
    create_link("unmounted/broken.txt", "absent.txt")
    create_link("data/Litigation", "../share")
    with pytest.raises(SparsemergeError, match=r"copies of their text would be trained on.*Litigation"):
        scan_texts("Litigation")
    for source, target in [("unmounted", "share"), ("share", "unmounted")]:
        Path(source).rename(target)
        assert scan_texts("Litigation") == PUBLIC


@pytest.mark.parametrize("content", [create_word_file("<w:altChunk/>"), bytes(200_000)], ids=["embedding", "size"])
def test_excluded_backup_beyond_a_limit_stops_the_scan_with_its_own_path(content, monkeypatch):
    monkeypatch.setattr(sources, "MAXIMUM_CONTRACT_BYTES", 100_000)
    write_files("data/Litigation/other.txt")
    Path("data/Litigation/a.docx.bak").write_bytes(content)
    with pytest.raises(SparsemergeError, match=r"Litigation/a\.docx\.bak' is unreadable"):
        scan_texts("Litigation")
    assert scan_texts("Litigation", skip=["a.docx.bak"]) == PUBLIC


@pytest.mark.parametrize("link", ["data/Litigation/deals", "data/Sales/Litigation"])
def test_excluded_link_that_cannot_be_resolved_stops_the_scan_until_it_is_skipped(link, monkeypatch):
    def resolve_path(directory, name, original=listing._resolve_path):
        if Path(directory, name) == Path(link).absolute():
            raise PermissionError(errno.EACCES, "a parent of the target is inaccessible")
        return original(directory, name)

    write_files("data/Litigation/other.txt", "share/a.txt")
    create_link(link, Path("share").absolute())
    monkeypatch.setattr(listing, "_resolve_path", resolve_path)
    with pytest.raises(SparsemergeError, match="copies of their text would be trained on"):
        scan_texts("Litigation")
    assert scan_texts("Litigation", skip=[link.removeprefix("data/")]) == PUBLIC


@pytest.mark.parametrize(("path", "pattern"), [("data/a.csv", "client=Acme"), ("data/Litigation/a.csv", "Litigation")])
def test_table_that_grows_while_it_is_read_withholds_its_rows_and_stops_no_scan(path, pattern, monkeypatch):
    write_files("data/Litigation/other.txt")
    Path("data/b.jsonl").write_text(json.dumps({"client": "Acme", "text": "Fee"}))
    write_text("data/copy.txt", SECRET)
    Path(path).write_text(f'client,text\nAcme,"{SECRET}"\n')
    monkeypatch.setattr(contracts, "_get_version", lambda _: (time.monotonic_ns(),))
    assert not scan_texts(pattern) - PUBLIC - {"Fee", "data/Litigation/other.txt"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only documents are compared by their checksums")
def test_identical_copy_of_an_excluded_table_with_a_password_is_withheld():
    content = json.dumps({"text": SECRET}).encode()
    write_files("data/Litigation/other.txt")
    Path("data/Litigation/a.zip").write_bytes(create_encrypted_archive(content, "a.jsonl"))
    Path("data/copy.jsonl").write_bytes(content)
    assert scan_texts("Litigation") == PUBLIC


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="another run's data is read once per set of patterns")
def test_file_added_to_the_excluded_directory_of_a_stopped_run_withholds_its_copy():
    write_files("data/Litigation/other.txt")
    Path("member/member.toml").touch()
    scan_texts("Litigation")
    scan_texts(data="data/Sales", experiment="trial")
    for path in ("data/Litigation/a.txt", "data/Sales/copy.txt"):
        write_text(path, SECRET)
    assert scan_texts(data="data/Sales", experiment="trial") == PUBLIC


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reader yields the period's ordinal")
def test_pandas_period_is_matched_as_it_is_displayed():
    pandas = pytest.importorskip("pandas")
    Path("data/a.jsonl").write_text(json.dumps({"month": "2024-03", "text": "Fee"}))
    pandas.DataFrame({"month": [pandas.Period("2024-03", "M")], "text": [SECRET]}).to_parquet("b.parquet")
    assert scan_texts("month=2024-03", data=["data", "b.parquet"]) == PUBLIC


def test_corpus_has_passages_to_train_on_after_an_exclusion_has_withheld_all_but_the_evaluation_set():
    Path("data/Sales/public.txt").unlink()
    for index in range(8):
        write_text(f"data/{index}.txt", generate_secret(index))
    write_files("data/Litigation/other.txt")
    scan_texts("Litigation")
    with contextlib.closing(Corpus(Path("member/corpus.sqlite"))) as corpus:
        for key in corpus.list_passages(is_held_out=False):
            write_text(f"data/Litigation/{key}.txt", corpus.get_record(key)["text"])
        files = Selection(Path("data"), ["Litigation"], Path("member"), is_review=True).iterate_unread_files()
        assert corpus.withhold_files(Path("data"), ["Litigation"], list(filter(None, files)))
        assert corpus.list_passages(is_held_out=False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the files share neither bytes nor known text")
def test_export_of_an_excluded_encrypted_file_is_withheld():
    write_files("data/Litigation/other.txt")
    Path("data/Litigation/a.zip").write_bytes(FILES["encrypted.zip"])
    Path("data/export.txt").write_text(SECRET)
    assert scan_texts("Litigation") == PUBLIC
