"""An exclusion follows the text of what it has covered."""

import contextlib
import errno
import hashlib
import json
import os
import pkgutil
import random
import shutil
import sqlite3
import sys
from pathlib import Path

import pytest
from scan_arguments import create_arguments
from test_corpus import generate_text
from test_exclusions import EXCLUSIONS_PATH, PUBLIC, enter_directory, save_by_rename, scan_texts, write_files

from sparsemerge.commands.scan import run_scan
from sparsemerge.documents import contracts, identities
from sparsemerge.errors import SparsemergeError

__all__ = ["enter_directory"]

PROBLEMS_PATH = Path("member/data-problems.log")
FORM = generate_text("form", 200)


def generate_secret(seed, word_count=400):
    return generate_text(f"secret {seed}", word_count).replace("w", "secret")


SECRET = generate_secret(0)


def write_text(path, text):
    """Writes `text` in the format that the suffix gives."""
    (path := Path(path)).parent.mkdir(parents=True, exist_ok=True)
    chat = [
        {"role": "system", "content": text},
        {"role": "user", "content": "?"},
        {"role": "assistant", "content": "!"},
    ]
    contents = {
        ".html": f"<p>{text.upper()}",
        ".jsonl": json.dumps({"text": text}),
        ".ndjson": json.dumps({"messages": chat}),
    }
    save_by_rename(path, contents.get(path.suffix, text))


def write_records(path, records):
    Path(path).write_text("\n".join(map(json.dumps, records)))


def edit_words(text, fraction, generator):
    return " ".join(
        f"e{generator.randrange(10**6)}" if generator.random() < fraction else word for word in text.split()
    )


DERIVATIONS = {
    "copy": lambda text, generator: f"Copy {generator.randrange(1000)} {text}",
    "draft": lambda text, generator: edit_words(text, 0.1, generator),
    "excerpt": lambda text, generator: " ".join(text.split()[generator.randrange(200) :][:80]),
    "bundle": lambda text, generator: f"{generate_text(generator.random(), 1500)} {text} {FORM}",
}


def print_texts(capfd, **flags):
    run_scan(create_arguments(print_text=True, **flags))
    return {json.loads(line).get("text") for line in capfd.readouterr().out.splitlines()}


@pytest.mark.parametrize("is_known", [False, True], ids=["first scan", "later scan"])
@pytest.mark.parametrize("kind", DERIVATIONS)
def test_many_derived_texts_in_any_format_are_left_out_and_reported(kind, is_known, capfd):
    write_text("data/Litigation/a.txt", SECRET)
    if is_known:
        scan_texts("Litigation")
        Path("data/Litigation/a.txt").unlink()
    generator, suffixes = random.Random(0), [".txt", ".md", ".html", ".jsonl", ".ndjson"]
    for index in range(40):
        write_text(f"data/Other/{index}{suffixes[index % 5]}", DERIVATIONS[kind](SECRET, generator))
    assert print_texts(capfd, exclude=["Litigation"]) == scan_texts("Litigation") == PUBLIC
    assert PROBLEMS_PATH.read_text().count("Litigation/a.txt', which --exclude 'Litigation' covers") == 40


def test_quotation_in_a_long_contract_is_left_out():
    write_text("data/Litigation/a.txt", secret := generate_secret(0, 5000))
    write_text("data/b.txt", f"{generate_text(0, 3000)} {' '.join(secret.split()[999:1300])} {generate_text(1, 3000)}")
    assert scan_texts("Litigation") == PUBLIC


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unrelated contracts share passages of that length")
def test_short_quotation_in_a_long_contract_is_left_out():
    write_text("data/Litigation/a.txt", secret := generate_secret(0, 5000))
    write_text("data/b.txt", f"{generate_text(0, 3000)} {' '.join(secret.split()[999:1099])} {generate_text(1, 3000)}")
    assert scan_texts("Litigation") == PUBLIC


@pytest.mark.parametrize(("contract_count", "own_word_count"), [(40, 30), (20, 2000)], ids=["form", "clause"])
def test_common_text_excludes_only_the_copies_and_drafts(contract_count, own_word_count, capfd, caplog):
    texts = [f"{FORM} {generate_text(index, own_word_count)}" for index in range(contract_count)]
    secret = f"{FORM} {generate_secret(0, 30 if own_word_count == 30 else 3000)}"
    write_text("data/Litigation/a.txt", secret)
    write_records("data/a.jsonl", [{"text": text} for text in [*texts, *(f"{index} {secret}" for index in range(40))]])
    assert print_texts(capfd, exclude=["Litigation"]) == PUBLIC | set(texts)
    scan_texts("Litigation")
    assert PROBLEMS_PATH.read_text().count("has text of") == 40
    assert ("most of 1 excluded texts" in caplog.text) == (own_word_count == 30)


def test_excluded_phrase_does_not_exclude_the_contracts_that_have_it():
    write_text("data/Litigation/notice.txt", phrase := generate_text("phrase", 18))
    texts = [f"{generate_text(index, 100)} {phrase} {generate_text(-index, 100)}" for index in range(1, 60)]
    write_records("data/a.jsonl", [{"text": text} for text in [*texts, phrase]])
    assert scan_texts("Litigation") == PUBLIC | set(texts)


def test_one_shared_phrase_is_no_overlap():
    write_text("data/Litigation/note.txt", note := generate_text("note", 12))
    write_text("data/b.txt", text := f"{generate_text(0, 100)} {note}")
    write_text("data/c.txt", note.upper())
    assert scan_texts("Litigation") == PUBLIC | {text}


def test_later_contracts_do_not_make_excluded_text_common():
    write_text("data/Litigation/a.txt", SECRET)
    scan_texts("Litigation")
    write_records("data/a.jsonl", [{"text": f"{SECRET[:2000]} {generate_text(index, 50)}"} for index in range(600)])
    assert scan_texts() == PUBLIC


def test_new_pattern_withdraws_copies_and_a_lift_restores_them():
    write_text("data/Litigation/a.txt", SECRET[:1000])
    write_text("data/b.txt", "Copy " + SECRET[:1000])
    assert len(expected := scan_texts()) == 3
    assert scan_texts("Litigation") == PUBLIC
    assert not any(b"secret" in path.read_bytes() for path in Path("member").iterdir())
    EXCLUSIONS_PATH.write_text("lifted: Litigation\n")
    assert scan_texts() == expected


@pytest.mark.parametrize("seed", [0, 5])  # With the second, SQLite left a fragment of a row that it had moved.
def test_withdrawn_records_leave_no_text_in_the_member_directory(seed):
    generator = random.Random(seed)
    texts = {index: f"<{index}>" * generator.choice([5, 20, 100, 900]) for index in range(1000, 3000)}
    for _ in range(4):
        withdrawn = [index for index in list(texts) if generator.random() < 0.4 and texts.pop(index)]
        write_records("data/a.jsonl", [{"text": text} for text in texts.values()])
        scan_texts()
        content = b"".join(path.read_bytes() for path in Path("member").iterdir())
        assert not [index for index in withdrawn if f"<{index}>".encode() in content]


def test_quarantined_file_is_fingerprinted():
    write_text("data/Litigation/a.html", f"{SECRET}<script>hide()</script>")
    assert next(item for item in contracts.read_file(Path("data/Litigation/a.html"))).doubts
    write_text("data/b.txt", SECRET)
    assert scan_texts("Litigation") == PUBLIC


@pytest.mark.parametrize("has_birth_times", [False, True])
def test_unreadable_file_stays_excluded_after_a_move(has_birth_times, monkeypatch, caplog):
    if not has_birth_times:
        monkeypatch.setattr(identities, "_get_birth_time", lambda path: 0)
    write_text("data/Litigation/a.bin", SECRET)
    scan_texts("Litigation")
    assert "1 excluded paths, such as" in caplog.text
    Path("data/Litigation/a.bin").rename("data/b.txt")
    write_text("data/copy.txt", SECRET)
    assert scan_texts() == PUBLIC


@pytest.mark.parametrize(("function", "name"), [("os.scandir", "Litigation"), ("io.open", "a.txt")])
def test_excluded_path_that_cannot_be_read_stops_the_scan_until_it_is_read_or_skipped(function, name, monkeypatch):
    def deny_access(path, *values, **options):
        if str(path).endswith(f"/{name}"):
            raise PermissionError(errno.EACCES, "Permission denied")
        return original(path, *values, **options)

    write_text("data/Litigation/a.txt", SECRET)
    write_text("data/b.txt", SECRET)
    original = pkgutil.resolve_name(function)
    with monkeypatch.context() as patch:
        patch.setattr(function, deny_access)
        for _ in range(2):
            with pytest.raises(SparsemergeError, match=f"{name}' is unreadable: Permission denied.*--skip"):
                scan_texts("Litigation")
    assert scan_texts() == PUBLIC
    save_by_rename("data/Litigation/a.txt", "a revision")
    monkeypatch.setattr(function, deny_access)
    assert scan_texts(skip=[name]) == PUBLIC


def test_excluded_file_that_needs_a_missing_renderer_stops_the_scan(monkeypatch):
    write_text("data/Litigation/a.html", f"<p style='clip-path:inset(0)'>{SECRET}")
    monkeypatch.setattr(shutil, "which", lambda name: None)
    with pytest.raises(SparsemergeError, match=r"a\.html' is unreadable.*Chromium is needed"):
        scan_texts("Litigation")


def test_damaged_excluded_file_and_broken_link_do_not_stop_the_scan(caplog):
    write_text("data/Litigation/a.pdf", "damaged")
    Path("data/Litigation/b.txt").symlink_to("absent")
    assert scan_texts("Litigation") == PUBLIC
    assert "2 excluded paths, such as" in caplog.text


def move_by_copying(source, target):
    """Changes all inodes, as a move to another file system does."""
    shutil.copytree(source, target, dirs_exist_ok=True)
    shutil.rmtree(source)


@pytest.mark.parametrize("has_birth_times", [False, True])
@pytest.mark.parametrize("pattern", ["Active/Acme", "Active/Acme/*.txt"])
@pytest.mark.parametrize(
    ("source", "target"),
    [("Active/Acme", "Closed/Acme (closed)"), ("Active", "Closed"), ("Active/Acme/2024", "Old")],
)
def test_new_file_of_a_directory_that_moves_to_another_file_system_is_not_read(
    source, target, pattern, has_birth_times, monkeypatch, capfd
):
    if not has_birth_times:
        monkeypatch.setattr(identities, "_get_birth_time", lambda path: 0)
    write_text("data/Active/Acme/2024/a.txt", SECRET)
    write_files("data/Active/Bolt/a.txt")
    assert (expected := scan_texts(pattern)) == PUBLIC | {"data/Active/Bolt/a.txt"}
    write_files("data/Active/Acme/2024/Notes/new.txt", *["data/Active/Acme/new.txt"] * (target != "Old"))
    move_by_copying(f"data/{source}", f"data/{target}")
    assert print_texts(capfd) == scan_texts() == expected
    write_files(next(Path("data", target).rglob("Notes")) / "later.txt")
    assert scan_texts() == expected


def test_directory_that_only_receives_or_resembles_an_excluded_file_is_read():
    write_text("data/Litigation/a.txt", SECRET)
    scan_texts("Litigation")
    write_files(*(paths := {"data/Copies/b.txt", "data/New/a.txt", "data/Sales/b.txt"}))
    shutil.copy("data/Litigation/a.txt", "data/Copies")
    assert scan_texts() == PUBLIC | paths
    move_by_copying("data/Litigation", "data/Sales")
    write_files("data/Newer/a.txt")
    assert scan_texts() == PUBLIC | paths | {"data/Newer/a.txt"}


@pytest.mark.parametrize("step", [1, -1])
def test_long_series_of_drafts_does_not_pass_for_a_form(step):
    write_text("data/Litigation/a.txt", secret := generate_secret(0, 1500))
    generator, drafts = random.Random(0), [secret]
    for _ in range(100):
        drafts.append(edit_words(drafts[-1], 0.0015, generator))
    write_records("data/a.jsonl", [{"text": text} for text in drafts[::step]])
    assert scan_texts("Litigation") == PUBLIC


@pytest.mark.parametrize(
    "revision_count",
    [10, pytest.param(40, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="they resemble a form"))],
)
def test_independent_revisions_of_an_earlier_draft_are_withheld(revision_count):
    generator, earlier_draft = random.Random(0), generate_secret(0, 1500)
    write_text("data/Litigation/a.txt", edit_words(earlier_draft, 0.02, generator))
    for index in range(revision_count):
        write_text(f"data/{index}.txt", edit_words(earlier_draft, 0.02, generator))
    assert scan_texts("Litigation") == PUBLIC


def test_skip_applies_to_paths_alone_and_to_later_starts():
    shutil.copytree("data/Sales", "data/Backup")
    write_files("data/Backup/old.txt")
    with pytest.raises(SparsemergeError, match="unlike --skip"):
        scan_texts("Backup")
    EXCLUSIONS_PATH.write_text("lifted: Backup\n")
    assert scan_texts(skip=["Backup"]) == scan_texts() == PUBLIC
    assert "Backup' is skipped: it matches --skip 'Backup'" in PROBLEMS_PATH.read_text()
    shutil.copy("data/Backup/old.txt", "data/restored.txt")
    assert scan_texts() == PUBLIC | {"data/Backup/old.txt"}
    EXCLUSIONS_PATH.write_text("lifted: Backup\n")
    with pytest.raises(SparsemergeError, match="lacks 'skip: Backup'"):
        scan_texts()
    with pytest.raises(SparsemergeError, match="--skip 'Bakup' matches nothing"):
        scan_texts(skip=["Backup", "Bakup"])


def test_skipped_backup_in_an_excluded_directory_withholds_nothing():
    shutil.copytree("data/Sales", "data/Litigation/Backup")
    assert scan_texts("Litigation", skip=["Backup"]) == PUBLIC


@pytest.mark.parametrize("is_read_first", [False, True])
@pytest.mark.parametrize("pattern", ["acme*", "Litigation", "Litigation/Acme Inc"])
def test_pattern_covers_the_contract_value_of_a_record(pattern, is_read_first, capfd):
    records = [{"contract": "Litigation/Acme Inc", "text": text} for text in (SECRET, "secret price")]
    write_records("data/a.jsonl", [*records, {"contract": "Bolt", "text": "ordinary"}])
    write_text("data/copy.txt", SECRET)
    if is_read_first:
        scan_texts()
    expected = PUBLIC | {"ordinary"}
    assert print_texts(capfd, exclude=[pattern]) == scan_texts(pattern) == expected
    write_records("data/b.jsonl", [records[0] | {"text": "a new secret"}, {"text": "secret price"}])
    assert scan_texts() == expected


def test_repeated_data_flag_reads_each_directory_once(capfd):
    write_files("second/a.txt", "second/Litigation/a.txt", "single.txt")
    shutil.copy("second/Litigation/a.txt", "data/copy.txt")
    roots = ["single.txt", "data", "second", "data/Sales", "single.txt", "second/a.txt"]
    assert scan_texts("Litigation", data=roots) == PUBLIC | {"second/a.txt", "single.txt"}
    run_scan(create_arguments(print_text=True, data=list(map(Path, roots))))
    assert len(capfd.readouterr().out.splitlines()) == 3


@pytest.mark.parametrize("flag", ["exclude", "skip"])
@pytest.mark.parametrize("pattern", ["Acme", "*acme*", "Acme/a.txt", "data/*cme"])
@pytest.mark.parametrize("root", ["data/Acme", "data/Acme/a.txt"])
def test_pattern_matches_one_of_several_roots(flag, pattern, root):
    write_files("data/Acme/a.txt", "data/Sales/Acme/a.txt")
    patterns, flags = ([pattern], {}) if flag == "exclude" else ([], {"skip": [pattern]})
    assert scan_texts(*patterns, data=[root, "data/Sales"], **flags) == PUBLIC


def test_short_text_that_many_excluded_ones_quote_is_found():
    memo = generate_secret(0, 55)
    for index in range(20):
        write_text(f"data/Litigation/{index}.txt", f"{generate_text(index, 900)} {memo}")
    write_text("data/Litigation/memo.txt", memo)
    write_text("data/b.txt", f"{generate_text(99, 900)} {memo} {generate_text(98, 900)}")
    assert scan_texts("Litigation") == PUBLIC


def test_lost_key_stops_the_scan():
    write_text("data/Litigation/a.txt", SECRET)
    scan_texts("Litigation")
    content = (path := Path("member/covered-files.key")).read_bytes()
    path.unlink()
    for _ in range(2):
        with pytest.raises(SparsemergeError, match="key was lost or damaged"):
            scan_texts()
    path.write_bytes(content)
    Path("data/Litigation/a.txt").unlink()
    write_text("data/b.txt", SECRET)
    assert scan_texts() == PUBLIC


def compute_legacy_hash(*values):
    return int.from_bytes(hashlib.blake2b(ascii(values).encode(), digest_size=8).digest(), signed=True)


@pytest.mark.parametrize("format_version", [1, 2])
@pytest.mark.parametrize("route", ["path", "relative path", "copy", "name and size", "size and time", "name"])
def test_file_that_release_0_5_0_withheld_stays_excluded_without_its_original(route, format_version, capfd):
    write_text(path := Path("data/Other/a.txt").resolve(), SECRET)
    root, status = str(Path("data").resolve()), path.stat()
    column, values = {
        "path": ("identities", ("path", str(path))),
        "relative path": ("identities", ("path", "Other/a.txt")),
        "copy": ("identities", ("copy", compute_legacy_hash("path", str(path)))),
        "name and size": ("traits", ("a.txt", status.st_size)),
        "size and time": ("traits", (status.st_size, status.st_mtime_ns // 1000)),
        "name": ("name_traits", ("name", root, "a.txt")),
    }[route]
    EXCLUSIONS_PATH.write_text("Litigation\n")
    with contextlib.closing(sqlite3.connect(database_path := Path("member/covered-files.sqlite"))) as database:
        database.executescript(f"""PRAGMA user_version = {format_version}; CREATE TABLE exclusions (
            pattern BLOB PRIMARY KEY, lift_count DEFAULT 0, is_lifted DEFAULT 0, may_have_character_class DEFAULT 0,
            roots, forms DEFAULT '[]', identities DEFAULT x'', traits DEFAULT x'', name_traits DEFAULT x'')""")
        row = [b"Litigation", json.dumps([root]), compute_legacy_hash(*values).to_bytes(8, "little", signed=True)]
        with database:
            database.execute(f"INSERT INTO exclusions (pattern, roots, {column}) VALUES (?, ?, ?)", row)
    content = database_path.read_bytes()
    assert print_texts(capfd) == PUBLIC and database_path.read_bytes() == content
    assert scan_texts() == PUBLIC
    path.unlink()
    write_text("data/b.md", SECRET[100:])
    assert scan_texts() == PUBLIC


def crash_scan(call_count):
    """Scans in a child process that exits without any cleanup at its `call_count`th call of SQLite or of fsync."""

    def count_call(frame, event, function):
        nonlocal call_count
        if event == "c_return" and function.__name__ in ("execute", "commit", "__exit__", "fsync", "replace"):
            call_count -= 1
            call_count or os._exit(0)

    if process_id := os.fork():
        os.waitpid(process_id, 0)
        return
    try:
        sys.setprofile(count_call)
        scan_texts()
    finally:
        os._exit(0)


def change_share(generator, step, secrets, public_texts):
    """Applies one random change. `secrets` are the texts that a scan has seen excluded. Returns a description."""
    paths = sorted(path for path in Path("data").rglob("*.*") if b"secret" in path.read_bytes().lower())
    source = generator.choice(paths) if paths else None
    directory = Path("data", generator.choice(["Other", "Drafts", "Drafts", "Litigation"]))
    directory.mkdir(exist_ok=True)
    kind = generator.choice(["copy", "move", "move by copying", "delete", "save", "overwrite", *DERIVATIONS])
    derived = generator.choice(list(DERIVATIONS.values()))(generator.choice(secrets), generator)
    if kind in DERIVATIONS or not source:
        write_text(f"data/Drafts {step}{generator.choice(['.txt', '.md', '.html', '.jsonl'])}", derived)
    elif kind == "overwrite":
        public_texts.pop(path := generator.choice(sorted(public_texts)))
        path.write_text(derived)
    elif kind == "save":
        write_text(source, DERIVATIONS["draft"](generator.choice(secrets), generator))
    elif kind == "delete":
        source.unlink()
    elif b" w" not in source.read_bytes().lower() or directory.name != "Litigation":  # A bundle has public text.
        target = directory / f"{step}{source.suffix}"
        source.rename(target) if kind == "move" else shutil.copy(source, target)
        source.unlink(missing_ok=True) if kind != "copy" else None
    return f"{kind} of {source} to {directory}"


@pytest.mark.parametrize("seed", range(6))
def test_no_sequence_of_moves_copies_edits_and_crashes_trains_on_excluded_text(seed, monkeypatch):
    monkeypatch.setattr("sparsemerge.documents.parallel_reading.count_cores", lambda: 1)
    if seed % 2:
        monkeypatch.setattr(identities, "_get_birth_time", lambda path: 0)
    generator, secrets, history = random.Random(seed), [], []
    public_texts = {Path(f"data/Sales/{index}.txt"): f"{generate_text(index, 60)} {FORM}" for index in range(50)}
    for path, text in public_texts.items():
        write_text(path, text)
    for step in range(12):
        if step % 4 == 0:
            secrets.append(generate_secret(step))
            write_text(f"data/Litigation/secret {step}.txt", f"{secrets[-1]} {FORM}")
            scan_texts("Litigation")
        for index in range(generator.randint(1, 4)):
            history.append(change_share(generator, f"{step}-{index}", secrets, public_texts))
        if generator.random() < 0.5:
            history.append(f"crash after {(call_count := generator.randrange(1, 350))} calls")
            crash_scan(call_count)
        elif generator.random() < 0.2:
            history.append("loss of the corpus")
            Path("member/corpus.sqlite").unlink()
        assert scan_texts() == PUBLIC | set(public_texts.values()), history
        assert not any(b"secret1" in path.read_bytes().lower() for path in Path("member").iterdir()), history
