"""An excluded file whose text is unknown still withholds its copies, or stops the trainer."""

import contextlib
import errno
import json
import time
import zipfile
from pathlib import Path
from unittest import mock

import pyarrow.parquet
import pytest
from document_files import create_word_file, format_paragraph
from scan_arguments import create_arguments
from test_containers import create_archive
from test_corpus import list_texts
from test_excluded_text import SECRET, generate_secret, print_texts, write_text
from test_exclusions import PUBLIC, create_link, enter_directory, scan_texts, write_files

from sparsemerge.commands.scan import open_corpus
from sparsemerge.documents import containers, contracts, listing, renderers, sources, tables
from sparsemerge.documents.corpus import Corpus
from sparsemerge.documents.selection import Selection
from sparsemerge.errors import SparsemergeError

__all__ = ["enter_directory"]

DOCUMENT = create_word_file(format_paragraph((SECRET, "")))


def mark_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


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


@mark_failure("only documents are compared by their checksums")
def test_identical_copy_of_an_excluded_table_with_a_password_is_withheld():
    content = json.dumps({"text": SECRET}).encode()
    write_files("data/Litigation/other.txt")
    Path("data/Litigation/a.zip").write_bytes(create_encrypted_archive(content, "a.jsonl"))
    Path("data/copy.jsonl").write_bytes(content)
    assert scan_texts("Litigation") == PUBLIC


@mark_failure("only a backup outside an archive is read under its original name")
def test_copy_of_a_record_in_an_excluded_backup_inside_an_archive_is_withheld():
    write_files("data/Litigation/other.txt")
    Path("data/Litigation/a.zip").write_bytes(create_archive({"a.jsonl.bak": json.dumps({"text": SECRET})}))
    write_text("data/copy.txt", SECRET)
    assert scan_texts("Litigation") == PUBLIC


@mark_failure("the table is not read again")
def test_table_beyond_a_limit_stops_the_scan_once_an_earlier_pattern_matches_a_field():
    write_files("data/Acme/other.txt")
    record = json.dumps({"client": "Acme", "text": SECRET})
    Path("data/2019.zip").write_bytes(create_archive({"a.jsonl": record}, zipfile.ZIP_BZIP2))
    write_text("data/copy.txt", SECRET)
    scan_texts("Acme")
    Path("data/2025.jsonl").write_text(json.dumps({"client": "Acme", "text": "Fee"}))
    with contextlib.suppress(SparsemergeError):
        assert scan_texts() == PUBLIC


@pytest.mark.parametrize("is_restarted", [True, pytest.param(False, marks=mark_failure("it is read once per start"))])
def test_file_added_to_the_excluded_directory_of_a_stopped_run_withholds_its_copy(is_restarted):
    write_files("data/Litigation/other.txt")
    Path("member/member.toml").touch()
    scan_texts("Litigation")
    with open_corpus(create_arguments(data=[Path("data/Sales")], experiment="trial")) as corpus:
        for path in ("data/Litigation/a.txt", "data/Sales/copy.txt"):
            write_text(path, SECRET)
        corpus.scan_files(Path("data/Sales"), ["Litigation"])
        texts = list_texts(corpus)
    assert (scan_texts(data="data/Sales", experiment="trial") if is_restarted else texts) == PUBLIC


@pytest.mark.parametrize("is_excluded", [True, pytest.param(False, marks=mark_failure("its files are not accessed"))])
def test_withdrawn_text_that_only_a_stopped_run_has_read_is_erased(is_excluded):
    write_text("data/Litigation/a.txt", SECRET)
    write_text("data/b.txt", other_text := generate_secret(1, 200))
    write_files("data/Sales/Litigation/c.txt")
    Path("member/member.toml").touch()
    scan_texts()
    if not is_excluded:
        Path("data/Litigation/a.txt").unlink()
    scan_texts("Litigation", data="data/Sales", experiment="trial")
    content = Path("member/corpus.sqlite").read_bytes()
    assert [text[:100].encode() in content for text in (SECRET, other_text)] == [False, True]
    assert scan_texts() == PUBLIC | {other_text}


@pytest.mark.parametrize("is_in_fstab", [True, pytest.param(False, marks=mark_failure("it is any empty directory"))])
def test_excluded_mount_point_stops_the_scan_until_its_share_has_been_read(is_in_fstab, monkeypatch):
    write_text("data/copy.txt", SECRET)
    write_text("share/a.txt", SECRET)
    (mount_point := Path("data/Litigation 1").absolute()).mkdir()
    Path("data/Litigation 2").mkdir()
    line = f"server:/share {Path.cwd()}/data/Litigation\\0401/ nfs nofail\n"
    Path("fstab").write_text(line * is_in_fstab + f"# {Path.cwd()}/data/Litigation\\0402\n\n")
    monkeypatch.setattr("sparsemerge.documents.mount_points.FSTAB_PATH", Path("fstab").absolute())
    for _ in range(2):
        with pytest.raises(SparsemergeError, match=r"1 excluded paths.*Litigation 1.*not mounted"):
            assert scan_texts("Litigation*") == PUBLIC
    Path("share").rename(mount_point)
    assert scan_texts("Litigation*") == PUBLIC
    mount_point.rename("share")
    mount_point.mkdir()
    assert scan_texts("Litigation*") == PUBLIC


def fail_conversions(monkeypatch, is_failing):
    """LibreOffice exits with 0 and without output, as it does for a damaged file, if `is_failing(content)`."""

    def run_renderer(workspace, *arguments, original=renderers._Workspace.run_renderer):
        return None if is_failing((workspace.directory / "document").read_bytes()) else original(workspace, *arguments)

    monkeypatch.setattr(renderers._Workspace, "run_renderer", run_renderer)
    write_text("data/copy.txt", SECRET)
    write_text("data/Litigation/a.rtf", rf"{{\rtf1 {SECRET}}}")


def test_excluded_file_stops_the_scan_while_libreoffice_converts_nothing(monkeypatch):
    fail_conversions(monkeypatch, lambda _: True)
    with pytest.raises(SparsemergeError, match=r"copies of their text would be trained on.*a\.rtf"):
        scan_texts("Litigation")


def test_excluded_file_stops_the_scan_while_libreoffice_lacks_temporary_space(monkeypatch):
    fail_conversions(monkeypatch, lambda _: False)
    monkeypatch.setattr("shutil.disk_usage", lambda _: mock.Mock(free=400_000))
    with pytest.raises(SparsemergeError, match=r"a\.rtf.*of free space"):
        scan_texts("Litigation")


def test_excluded_file_is_converted_again_after_one_failure_of_libreoffice(monkeypatch):
    def is_first_call(_):
        is_first = not Path("has-failed").exists()
        Path("has-failed").touch()
        return is_first

    fail_conversions(monkeypatch, is_first_call)
    (contract,) = contracts.read_file(Path("data/Litigation/a.rtf"))
    assert getattr(contract, "text", contract) == SECRET


def test_excluded_file_that_libreoffice_finds_damaged_stops_no_scan():
    Path("data/Litigation").mkdir()
    Path("data/Litigation/a.doc").write_bytes(b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1" + bytes(range(256)) * 8)
    assert scan_texts("Litigation") == PUBLIC


@mark_failure("it is reported as a damaged file is")
def test_copy_of_an_intact_excluded_file_on_which_libreoffice_always_fails_is_withheld(monkeypatch):
    fail_conversions(monkeypatch, lambda content: SECRET[:20].encode() in content)
    assert scan_texts("Litigation") == PUBLIC


@pytest.mark.parametrize(
    ("frequency", "ordinal", "expected"),
    [
        *(("Y-DEC", 54, "2024"), ("A-JUN", 54, "2024"), ("Q-MAR", 219, "2024Q4"), ("Q-DEC", -1, "1969Q4")),
        *(("2M", 650, "2024-03"), ("W-SUN", 2828, "2024-03-04/2024-03-10"), ("W-WED", 2827, "2024-02-29/2024-03-06")),
        *(("B", 14133, "2024-03-05"), ("D", 19787, "2024-03-05"), ("h", 474898, "2024-03-05 10:00")),
        *(("min", 28493891, "2024-03-05 10:11"), ("L", 1709633472123, "2024-03-05 10:11:12.123")),
    ],
)
def test_pandas_period_is_matched_without_pandas(frequency, ordinal, expected):
    metadata = {"ARROW:extension:name": "pandas.period", "ARROW:extension:metadata": json.dumps({"freq": frequency})}
    schema = pyarrow.schema([pyarrow.field("period", "int64", metadata=metadata), ("text", "string")])
    table = pyarrow.table([[ordinal, ordinal + 1, None], [SECRET, "Fee", "Rent"]], schema=schema)
    pyarrow.parquet.write_table(table, "b.parquet")
    assert scan_texts(f"period={expected}", data=["data", "b.parquet"]) == PUBLIC | {"Fee", "Rent"}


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


@mark_failure("the files share neither bytes nor known text")
def test_export_of_an_excluded_encrypted_file_is_withheld():
    write_files("data/Litigation/other.txt")
    Path("data/Litigation/a.zip").write_bytes(FILES["encrypted.zip"])
    Path("data/export.txt").write_text(SECRET)
    assert scan_texts("Litigation") == PUBLIC
