"""No reading by another process, under other settings or with an error lets a trainer miss an excluded text."""

import contextlib
import errno
import json
import os
import random
import shutil
import sqlite3
from email.message import EmailMessage
from pathlib import Path
from unittest import mock

import pytest
from document_files import create_archive
from scan_arguments import create_arguments
from test_corpus import generate_text, list_texts
from test_excluded_text import (
    FORM,
    PROBLEMS_PATH,
    SECRET,
    generate_secret,
    move_by_copying,
    print_texts,
    write_records,
    write_text,
)
from test_exclusions import EXCLUSIONS_PATH, PUBLIC, enter_directory, scan_texts, write_files

from sparsemerge.agent.send_barrier import SendBarrier
from sparsemerge.commands import train
from sparsemerge.commands.corpus_monitor import monitor_corpus
from sparsemerge.commands.scan import open_corpus, run_scan, store_exclusions
from sparsemerge.documents import storage
from sparsemerge.documents.corpus import Corpus
from sparsemerge.documents.fingerprints import compute_fingerprints
from sparsemerge.documents.listing import Walker
from sparsemerge.documents.selection import Selection
from sparsemerge.errors import ContractWithdrawnError, NoDataError, SparsemergeError
from sparsemerge.run_directory import get_run_directory

__all__ = ["enter_directory"]

DATABASE_PATH = Path("member/covered-files.sqlite")


@pytest.fixture
def failing_names(monkeypatch):
    """The names of the files whose opening fails, although their status is unchanged."""

    def open_unless_failing(path):
        if path.name in names:
            raise OSError(errno.EIO, "Input/output error")
        return open_file(path)

    names, open_file = set(), storage.open_file
    monkeypatch.setattr(storage, "open_file", open_unless_failing)
    return names


@contextlib.contextmanager
def start_monitor(*patterns, experiment=""):
    """Its thread is stopped, so only the test's calls check the files."""
    arguments = create_arguments(exclude=list(patterns), experiment=experiment)
    (directory := get_run_directory(arguments.directory, experiment)).mkdir(parents=True, exist_ok=True)
    with monitor_corpus(arguments, SendBarrier(directory), None) as monitor:
        yield monitor


def write_email(path, sender, attachment):
    message = EmailMessage()
    message["From"] = sender
    message.set_content(f"See {Path(path).stem}")
    message.add_attachment(attachment, filename="a.txt")
    Path(path).write_bytes(bytes(message))


@pytest.mark.parametrize("pattern", ["client=Acme", "Acme"])
def test_unreadable_table_stops_each_scan_with_a_pattern_for_fields(pattern, failing_names):
    for year, text in ((2019, SECRET), (2025, "Fee")):
        write_records(f"data/{year}.jsonl", [{"client": "Acme", "text": text}])
    write_text("data/copy.txt", SECRET)
    failing_names.add("2019.jsonl")
    for _ in range(2):
        with pytest.raises(SparsemergeError, match=r"2019\.jsonl' is unreadable.*--skip"):
            scan_texts(pattern)
    failing_names.clear()
    assert scan_texts() == PUBLIC


def test_table_that_cannot_be_read_for_a_new_pattern_loses_its_rows_until_it_is_read(failing_names):
    write_records("data/2019.jsonl", [{"client": name, "text": f"{name} 2019"} for name in ("Acme", "Bolt")])
    write_records("data/2025.jsonl", [{"client": "Bolt", "text": "Bolt 2025"}])
    write_files("data/Acme/a.txt")  # So far the pattern has matched only a path.
    scan_texts()
    failing_names.add("2019.jsonl")
    assert scan_texts("Acme") == PUBLIC | {"Bolt 2025"}
    assert "2019.jsonl' is unreadable" in PROBLEMS_PATH.read_text()
    failing_names.clear()
    assert scan_texts() == PUBLIC | {"Bolt 2019", "Bolt 2025"}


@pytest.mark.parametrize("has_own_match", [False, True])
def test_experiment_withholds_a_copy_of_a_file_that_production_has_not_read_yet(has_own_match, monkeypatch):
    for path in ("data/Litigation/a.txt", "data/Sales/copy.txt"):
        write_text(path, SECRET)
    write_files(*["data/Sales/Litigation/b.txt"] * has_own_match)
    Path("member/member.toml").touch()
    with monkeypatch.context() as context, pytest.raises(KeyboardInterrupt):
        context.setattr("sparsemerge.documents.selection.read_files", interrupt_reading)
        scan_texts("Litigation")
    with open_corpus(create_arguments(data=[Path("data/Sales")], experiment="trial")) as corpus:
        assert list_texts(corpus) == PUBLIC
        monkeypatch.setattr(Selection, "record_new_patterns", None)  # It is done once per start.
        corpus.scan_files(Path("data/Sales"), ["Litigation"])
        assert list_texts(corpus) == scan_texts() == PUBLIC


def test_missing_data_of_another_run_stops_no_scan_and_is_read_when_it_returns(caplog):
    write_files("data/Litigation/a.txt", "trial/a.txt", "further/a.txt")
    write_text("data/copy.txt", SECRET)
    Path("member/member.toml").touch()
    with pytest.raises(SparsemergeError, match="does not exist"):
        scan_texts(data="typo", experiment="trial", scan_only=True)
    scan_texts(data=["trial", "further"], experiment="trial", scan_only=True)
    Path("trial").rename("unmounted")
    assert scan_texts("Litigation") > PUBLIC
    assert "data-roots.json" in caplog.text
    write_text("unmounted/Litigation/b.txt", SECRET)
    Path("unmounted").rename("trial")
    assert scan_texts() == PUBLIC


def test_empty_mount_point_of_another_run_is_read_once_it_is_mounted(caplog):
    write_files("data/Litigation/a.txt")
    write_text("data/copy.txt", SECRET)
    write_text("trial/Litigation/b.txt", SECRET)
    write_files("trial/a.txt")
    Path("member/member.toml").touch()
    scan_texts(data="trial", experiment="trial", scan_only=True)
    Path("trial").rename("unmounted")
    Path("trial").mkdir()
    assert scan_texts("Litigation") > PUBLIC
    assert "data-roots.json" in caplog.text
    Path("unmounted").rename("trial")
    assert scan_texts() == PUBLIC


def test_new_pattern_reads_the_current_target_of_the_linked_data_of_another_run():
    write_files("data/Litigation/a.txt", "export-1/a.txt")
    write_text("data/copy.txt", SECRET)
    write_text("export-2/Litigation/b.txt", SECRET)
    Path("member/member.toml").touch()
    Path("current").symlink_to("export-1")
    scan_texts(data="current", experiment="trial", scan_only=True)
    Path("current").unlink()
    Path("current").symlink_to("export-2")
    assert scan_texts("Litigation") == PUBLIC


def test_other_command_keeps_the_roots_of_the_trainer():
    write_files("other/a.txt")
    Path("member/member.toml").touch()
    train._store_restrictions(create_arguments(epsilon=None, no_epsilon=False), Path("member"), mock.Mock())
    scan_texts(data="other")  # As sparsemerge-adapt does.
    assert json.loads(Path("member/data-roots.json").read_text())["roots"] == [os.path.realpath("data")]


@pytest.mark.parametrize("root", ["data/pilot", "data/pilot/2024"])
def test_new_pattern_reads_the_data_of_another_run_behind_a_link_that_this_run_omits(root):
    write_files("data/Litigation/a.txt", "snapshots/1/2024/a.txt")
    for path in ("data/copy.txt", "snapshots/1/2024/Litigation/b.txt"):
        write_text(path, SECRET)
    Path("member/member.toml").touch()
    Path("data/pilot").symlink_to("../snapshots/1")
    scan_texts(data=root, experiment="trial", scan_only=True)
    assert scan_texts("Litigation") == PUBLIC


def test_new_pattern_reads_the_data_of_another_run_whose_working_directory_is_deleted():
    write_files("data/Litigation/a.txt", "pilot/a.txt", "member/member.toml")
    for path in ("data/copy.txt", "pilot/Litigation/b.txt"):
        write_text(path, SECRET)
    Path("job").mkdir()
    with contextlib.chdir("job"):
        scan_texts(data="../pilot", directory="../member", experiment="trial", scan_only=True)
    Path("job").rmdir()
    assert scan_texts("Litigation") == PUBLIC


@pytest.mark.parametrize(
    "checks_copy",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has no roots"))],
)
def test_run_of_an_earlier_release_has_its_excluded_files_read_or_is_named(checks_copy, caplog):
    write_files("data/Litigation/a.txt", "pilot/a.txt", "member/member.toml")
    for path in ("data/copy.txt", "pilot/Litigation/b.txt"):
        write_text(path, SECRET)
    scan_texts(data="pilot", experiment="trial", scan_only=True)
    Path("member/experiments/trial/data-roots.json").unlink()
    texts = scan_texts("Litigation")
    assert texts == PUBLIC if checks_copy else caplog.text.count("experiments/trial is unknown") == 1


def test_mistyped_data_keeps_the_roots_of_the_run():
    Path("member/member.toml").touch()
    store_exclusions(create_arguments(), is_training=True)
    with pytest.raises(SparsemergeError, match="dta does not exist"):
        store_exclusions(create_arguments(data=[Path("dta")]), is_training=True)
    assert json.loads(Path("member/data-roots.json").read_text())["roots"] == [os.path.realpath("data")]


def test_data_of_another_run_is_accessed_only_for_a_new_pattern(monkeypatch):
    def record_status(path, **options):
        accessed_paths.append(os.fsdecode(path))
        return lstat(path, **options)

    write_files("data/Litigation/a.txt", "mount/a.txt")
    Path("member/member.toml").touch()
    scan_texts(data="mount", experiment="trial")
    scan_texts("Litigation")
    accessed_paths, lstat = [], os.lstat
    monkeypatch.setattr(os, "lstat", record_status)
    monkeypatch.setattr("sparsemerge.documents.corpus.select_present_roots", None)
    assert scan_texts() == PUBLIC
    assert accessed_paths and not [path for path in accessed_paths if path.endswith("/mount")]


def interrupt_reading(items, *arguments, **options):
    if list(items):
        raise KeyboardInterrupt
    return iter(())


def test_trainer_applies_a_text_that_another_process_has_stored():
    write_files("data/Litigation/a.txt")
    write_text("data/b.txt", SECRET)
    with start_monitor("Litigation") as monitor:
        monitor.close()
        shutil.copy("data/b.txt", "data/Litigation")
        with start_monitor(experiment="other"):
            pass
        with pytest.raises(ContractWithdrawnError):
            monitor.check_contracts()
        assert list_texts(monitor._corpus) == PUBLIC


@pytest.mark.parametrize("route", ["overwritten file", "new email", "new row"])
def test_running_trainer_withdraws_text_that_comes_under_an_exclusion(route):
    write_files("data/Litigation/a.txt")
    write_email("data/old.eml", "jane@acme.example", "Draft")
    write_records("data/a.jsonl", [{"client": "Acme", "text": "Fee"}])
    write_text("data/b.txt", SECRET)
    with start_monitor("Litigation", "from=*@acme.example", "client=Acme") as monitor:
        monitor.check_contracts()
        if route == "overwritten file":
            shutil.copyfile("data/b.txt", "data/Litigation/a.txt")
        elif route == "new email":
            write_email("data/new.eml", "jane@acme.example", SECRET)
        else:
            write_records("data/a.jsonl", [{"client": "Acme", "text": SECRET}])
        with pytest.raises(ContractWithdrawnError):
            monitor.check_contracts()
        assert list_texts(monitor._corpus) == PUBLIC


@pytest.mark.parametrize("change", ["lifted skip", "renamed directory"])
def test_archive_is_read_again_once_a_pattern_can_match_another_member(change):
    write_files("data/Closed/Acme/a.txt", "data/Open/b.txt")
    Path("data/Open/deals.zip").write_bytes(create_archive({"Acme/drafts/a.txt": (secret := generate_secret(0, 100))}))
    write_text("data/copy.txt", secret)
    if change == "lifted skip":
        assert secret in scan_texts("Acme", skip=["drafts"])
        EXCLUSIONS_PATH.write_text("Acme\nlifted: skip: drafts\n")
    else:
        assert secret in scan_texts("Closed/*Acme")
        Path("data/Open").rename("data/Closed/Open")
    assert secret not in scan_texts()


def test_upgrade_reads_the_covered_files_again_and_keeps_the_stored_texts(failing_names):
    write_text("data/Litigation/deleted.txt", SECRET)
    write_text("data/Litigation/a.txt", generate_secret(1))
    scan_texts("Litigation")
    Path("data/Litigation/deleted.txt").unlink()
    write_text("data/copy.txt", SECRET)
    with contextlib.closing(sqlite3.connect(DATABASE_PATH)) as database:
        database.executescript("DROP TABLE readings; DROP TABLE reading_settings; PRAGMA user_version = 3")
    failing_names.add("a.txt")
    with pytest.raises(SparsemergeError, match=r"a\.txt' is unreadable"):
        scan_texts()
    failing_names.clear()
    assert scan_texts() == PUBLIC
    failing_names.add("a.txt")
    assert scan_texts() == PUBLIC


def test_stored_readings_do_not_grow_with_the_number_of_patterns():
    write_files(*(f"data/Client {index}/a.bin" for index in range(40)))
    scan_texts(*(f"Client {index}" for index in range(40)))
    size = DATABASE_PATH.stat().st_size
    for index in range(300):
        write_email(f"data/{index}.eml", "a@b.example", "Draft")
    scan_texts()
    assert DATABASE_PATH.stat().st_size - size < 300 * 100


@pytest.mark.parametrize("moved_count", [1, 3])
@pytest.mark.parametrize("is_copied", [False, True])
def test_scan_during_a_move_does_not_end_the_exclusion_of_the_directory(moved_count, is_copied):
    for index in range(3):
        write_text(f"data/Acme/2024/{index}.txt", generate_secret(index))
    scan_texts("Acme")
    Path("data/Closed/2024").mkdir(parents=True)
    for index in range(moved_count):
        shutil.copy(path := Path(f"data/Acme/2024/{index}.txt"), "data/Closed/2024")
        if not is_copied:
            path.unlink()
    scan_texts()
    move_by_copying("data/Acme", "data/Closed")
    scan_texts()
    write_files("data/Closed/new.txt", "data/Closed/2024/new.txt")
    assert scan_texts() == PUBLIC


@pytest.mark.parametrize(("old_count", "new_count", "has_other_client"), [(3, 3, False), (1, 1, False), (0, 1, True)])
def test_standard_document_does_not_make_a_new_directory_the_successor_of_a_deleted_one(
    old_count, new_count, has_other_client
):
    def write_client(name, count):
        write_text(f"data/{name}/terms.txt", FORM)
        write_files(*(paths := {f"data/{name}/{name} {index}.txt" for index in range(count)}))
        return paths

    write_client("Acme", old_count)
    expected = PUBLIC | (write_client("Bolt", 1) if has_other_client else set())
    scan_texts("Acme")
    shutil.rmtree("data/Acme")
    expected |= write_client("Gamma", new_count)
    assert scan_texts() == expected


def split_contract(name, text, **fields):
    """Returns records of 8 and 100 words in turn."""
    words, bounds = text.split(), [0, 8, 108, 116, 216, 224, 324, 332, None]
    parts = (" ".join(words[start:end]) for start, end in zip(bounds, bounds[1:], strict=False))  # noqa: RUF007
    return [{"contract": name, "text": part, **fields} for part in parts]


@pytest.mark.parametrize("is_read_first", [False, True])
def test_all_records_of_a_copy_of_an_excluded_contract_are_withheld(is_read_first, capfd):
    write_text("data/Litigation/a.txt", SECRET)
    records, others = split_contract("copy", SECRET), split_contract("other", generate_text(0, 400))
    write_records("data/a.jsonl", [*records[::2], *others])  # These are the short ones.
    write_records("data/b.jsonl", records[1::2])
    if is_read_first:
        scan_texts()
    expected = PUBLIC | {record["text"] for record in others}
    assert print_texts(capfd, exclude=["Litigation"]) == scan_texts("Litigation") == expected
    write_records("data/a.jsonl", [*others, *records[::2], {"contract": "copy", "text": "a new secret"}])
    assert print_texts(capfd) == scan_texts() == expected


@pytest.mark.parametrize("is_read_first", [False, True])
def test_field_of_one_record_withholds_its_contract_and_the_copies_of_its_records(is_read_first, capfd):
    write_records("data/a.jsonl", [{"contract": "K-1", "text": "secret price"}])
    write_text("data/copy.txt", SECRET)
    write_text("data/price.txt", "Secret price")
    if is_read_first:
        scan_texts()
    write_records("data/b.jsonl", [{"contract": "K-1", "text": SECRET}, {"contract": "K-1", "text": "x", "by": "Acme"}])
    assert print_texts(capfd, exclude=["by=Acme"]) == scan_texts("by=Acme") == PUBLIC


def test_later_record_that_excludes_a_contract_withholds_the_copies_of_its_records_in_another_file():
    write_records("data/a.jsonl", [{"contract": "K-1", "text": SECRET}, {"text": "x", "by": "Acme"}])
    write_text("data/copy.txt", SECRET)
    scan_texts("by=Acme")
    write_records("data/b.jsonl", [{"contract": "K-1", "text": "y", "by": "Acme"}])
    assert scan_texts() == PUBLIC


def test_common_clauses_of_an_excluded_contract_do_not_withhold_the_contracts_in_records(capfd):
    write_text("data/Litigation/a.txt", f"{FORM} {SECRET}")
    own_texts = {generate_text(index, 60) for index in range(30)}
    records = [{"contract": text[:40], "text": part} for text in sorted(own_texts) for part in (FORM, text)]
    write_records("data/a.jsonl", records)
    assert print_texts(capfd, exclude=["Litigation"]) == scan_texts("Litigation") == PUBLIC | own_texts | {FORM}


@pytest.mark.parametrize("depth", [1, 2])
def test_excluded_text_is_found_inside_escaped_json(depth):
    secret = SECRET.replace("secret", "тайна\U00020000").replace("0 ", "0\n")
    write_text("data/Litigation/a.txt", secret)
    for _ in range(depth):
        secret = json.dumps({"text": secret})
    write_text("data/a.jsonl", f"The tool returned {secret}")
    assert scan_texts("Litigation") == PUBLIC


def test_share_of_an_excluded_text_does_not_depend_on_its_escapes():
    words = generate_secret(1, 500).split()
    write_text("data/Litigation/a.txt", "\\n".join(" ".join(words[start : start + 8]) for start in range(0, 500, 8)))
    write_text("data/b.txt", f"{generate_text(0, 900)} {' '.join(words[100:250])}")
    assert scan_texts("Litigation") == PUBLIC


def test_fingerprints_of_escaped_text_include_those_that_earlier_releases_stored():
    text, key = json.dumps(SECRET.replace("secret", "тайна")), bytes(32)
    stored, current = (compute_fingerprints({"text": item}, key) for item in (text.replace("\\", " "), text))
    assert current[: len(stored)].tolist() == stored.tolist()


def test_partial_scan_reads_the_copy_of_a_deleted_conversation():
    messages = [{"role": "user", "content": "Fee?"}, {"role": "assistant", "content": "None."}]
    for name in "ab":
        write_records(f"data/{name}.jsonl", [{"messages": messages}])
    Path("member").mkdir(exist_ok=True)
    with contextlib.closing(Corpus(Path("member/corpus.sqlite"))) as corpus:
        roots = [Path("data/a.jsonl"), Path("data/b.jsonl")]
        corpus.scan_files(roots)
        roots[0].write_text('{"text": "No conversation."}')
        corpus.scan_files(roots, paths=[bytes(roots[0].resolve())])
        assert corpus.count_contracts("chat") == 1


@pytest.mark.parametrize("change", ["edit", "deletion of the first copy"])
def test_outdated_field_of_a_conversation_is_erased_and_causes_a_discard(change):
    messages = [{"role": "user", "content": "Fee?"}, {"role": "assistant", "content": "None."}]
    write_records("data/a.jsonl", [{"messages": messages, "context": "Zanzibar"}])
    if change != "edit":
        write_records("data/b.jsonl", [{"messages": messages, "context": "a client"}])
    with start_monitor() as monitor:
        if change == "edit":
            write_records("data/a.jsonl", [{"messages": messages, "context": "a client"}])
        else:
            Path("data/a.jsonl").unlink()
        with pytest.raises(ContractWithdrawnError):
            monitor.check_contracts()
        (key,) = monitor._corpus.list_all_passages("chat", 2)
        assert monitor._corpus.get_record(key)["context"] == "a client"
    assert b"Zanzibar" not in Path("member/corpus.sqlite").read_bytes()


def publish_secret(generator, name, text):
    """Puts `text` under one of the exclusions. Returns the name of the file that has it."""
    route = generator.choice(["file", "overwrite", "row", "record of a contract", "email", "member"])
    if route in ("file", "overwrite"):
        (path := Path("data/Litigation", f"{name}.txt" if route == "file" else "a.txt")).write_text(text)
    elif route == "email":
        write_email(path := Path(f"data/{name}.eml"), "jane@acme.example", text)
    elif route == "member":
        (path := Path(f"data/{name}.zip")).write_bytes(create_archive({"Litigation/a.txt": text}))
    else:
        records = [{"text": text}] if route == "row" else split_contract(name, text)
        records[-1]["client"] = "Acme"
        with (path := Path("data/matters.jsonl")).open("a") as file:
            file.writelines(f"{json.dumps(record)}\n" for record in records)
    return path.name


def check_until_current(monitor):
    """Continues after a withdrawal, as sparsemerge-train does."""
    try:
        monitor.check_contracts()
    except ContractWithdrawnError:
        monitor.end_scan()


def test_forked_reader_of_an_excluded_member_creates_no_walker(monkeypatch):
    """In Python 3.11 that takes a lock, which a monitor's thread can hold at the fork."""

    def create_walker(*arguments):
        Path(f"walker-{os.getpid()}").touch()
        return Walker(*arguments)

    write_files("data/Litigation/a.txt")
    scan_texts("Litigation")
    Path("data/a.zip").write_bytes(create_archive({"Litigation/a.txt": SECRET}))
    selections = [Selection(Path("data"), ["Litigation"], Path("member")) for _ in range(2)]
    files = list(filter(None, selections[0].iterate_unread_files()))
    monkeypatch.setattr("sparsemerge.documents.selection.Walker", create_walker)
    selections[1].record_covered_files(files)
    assert selections[1].has_new_texts
    assert [path.name for path in Path().glob("walker-*")] == [f"walker-{os.getpid()}"]


@pytest.mark.parametrize("seed", range(4))
def test_no_order_of_two_trainers_and_read_errors_keeps_an_excluded_text(seed, failing_names, monkeypatch):
    monkeypatch.setattr("sparsemerge.documents.parallel_reading.count_cores", lambda: 1)
    monkeypatch.setattr("sparsemerge.documents.change_finder.RETRY_INTERVAL_SECONDS", 0)
    generator, texts = random.Random(seed), [f"<{index}> {generate_text(index, 400)}" for index in range(12)]
    for index, text in enumerate(texts):
        if index % 2:
            write_text(f"data/{index}.txt", text)
        else:
            write_records(f"data/{index}.jsonl", split_contract(f"copy {index}", text))
    write_files("data/Litigation/a.txt")
    write_email("data/old.eml", "jane@acme.example", "Draft")
    Path("data/matters.jsonl").write_text('{"client": "Acme", "text": "Fee"}\n')
    store_exclusions(create_arguments(exclude=["Litigation", "from=*@acme.example", "client=Acme"]))
    remaining_indices, history = list(range(len(texts))), []
    with start_monitor() as production, start_monitor(experiment="other") as experiment:
        for step in range(6):
            index = remaining_indices.pop(generator.randrange(len(remaining_indices)))
            history.append(name := publish_secret(generator, f"step {step}", texts[index]))
            monitors = generator.sample([production, experiment], 2)
            if not name.endswith(".txt") and generator.random() < 0.5:
                history.append("read error")
                failing_names.add(name)
                with pytest.raises(SparsemergeError, match="copies of their text would be trained on"):
                    check_until_current(generator.choice(monitors))
                failing_names.clear()
            for monitor in monitors:
                check_until_current(monitor)
                words = " ".join(list_texts(monitor._corpus) - PUBLIC).split()
                assert sorted(words) == sorted(" ".join(texts[item] for item in remaining_indices).split()), history


@pytest.mark.parametrize("has_forms", [False, True])
@pytest.mark.parametrize("has_own_match", [False, True])
def test_experiment_decides_no_common_text_for_production(has_forms, has_own_match):
    """The forms are in production's data, or else in the experiment's, while production has one draft."""
    write_files("pilot/a.txt", "member/member.toml", *["pilot/lease.txt"] * has_own_match)
    form = generate_text("form", 400)
    for index in range(40):
        write_text(f"{'data' if has_forms else 'pilot'}/{index}.txt", f"{generate_text(index, 60)} {form}")
    for name in ("lease", "draft"):
        write_text(f"data/{name}.txt", f"{generate_text(name, 60)} {form}")
    scan_texts()
    for _ in range(2):
        assert len(scan_texts("lease.txt", data="pilot", experiment="trial")) == 1 + 40 * (not has_forms)
    assert len(scan_texts() - PUBLIC) == 41 * has_forms


@pytest.mark.parametrize("has_groups", [False, True])
@pytest.mark.parametrize(
    "name",
    ["a.txt", pytest.param("a.jsonl", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="a record"))],
)
def test_questions_do_not_make_a_passage_of_an_excluded_document_common(name, has_groups, capsys):
    text = f"{generate_text('start', 1000)} {(passage := generate_text('passage', 400))} {generate_text('end', 1000)}"
    write_text(f"data/Acme/{name}", text if name == "a.txt" else json.dumps({"text": text}))
    records = [{"prompt": f"{passage} {generate_text(index, 40)}", "completion": " no"} for index in range(25)]
    write_records(
        "data/b.jsonl", [item | {"contract": index} if has_groups else item for index, item in enumerate(records)]
    )
    run_scan(create_arguments(exclude=["Acme"], print_text=True))
    assert passage not in capsys.readouterr().out
    with open_corpus(create_arguments(exclude=["Acme"])) as corpus:
        assert not corpus.count_contracts("completion")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stored decision on common text never changes")
def test_upgrade_withholds_the_questions_that_an_earlier_release_took_for_forms(monkeypatch):
    write_text("data/Acme/a.txt", f"{generate_text('start', 2000)} {(passage := generate_text('passage', 400))}")
    records = [{"prompt": f"{passage} {generate_text(index, 40)}", "completion": " no"} for index in range(25)]
    write_records("data/b.jsonl", records)
    with monkeypatch.context() as context:
        context.setattr("sparsemerge.documents.selection._is_document", lambda _: False)
        context.setattr("sparsemerge.documents.selection.READER_VERSION", 3)
        scan_texts("Acme")
    with open_corpus(create_arguments()) as corpus:
        assert not corpus.count_contracts("completion")


@pytest.mark.parametrize(
    "instruction_length",
    [0, pytest.param(200, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it resembles a form"))],
)
def test_questions_with_an_instruction_do_not_make_an_excluded_passage_common(instruction_length):
    write_text("data/Acme/a.txt", f"{generate_text('start', 2000)} {(passage := generate_text('passage', 200))}")
    prefix = f"{generate_text('instruction', instruction_length)} {passage}"
    records = [{"prompt": f"{prefix} {generate_text(index, 60)}", "completion": " no"} for index in range(30)]
    write_records("data/b.jsonl", records)
    with open_corpus(create_arguments(exclude=["Acme"])) as corpus:
        assert not corpus.count_contracts("completion")


def test_instruction_of_an_excluded_record_is_common():
    instruction = generate_text("instruction", 200)
    records = [{"prompt": f"{instruction} {generate_text(index, 60)}", "completion": " no"} for index in range(40)]
    write_text("data/Acme/b.txt", SECRET)
    write_records("data/Acme/a.jsonl", records[:1])
    write_records("data/b.jsonl", records)
    with open_corpus(create_arguments(exclude=["Acme"])) as corpus:
        assert corpus.count_contracts("completion") == 39


@pytest.mark.parametrize(("own_length", "form_length"), [(900, 300), (450, 900)])
def test_records_on_the_form_of_an_excluded_document_make_it_common(own_length, form_length):
    leases = [f"{generate_text(index, own_length)} {generate_text('form', form_length)}" for index in range(31)]
    write_text("data/Acme/a.txt", leases.pop())
    write_records("data/b.jsonl", [{"prompt": lease, "completion": " no"} for lease in leases])
    with open_corpus(create_arguments(exclude=["Acme"])) as corpus:
        assert corpus.count_contracts("completion") == 30


@pytest.mark.parametrize("is_experiment", [False, True])
def test_later_quotations_of_a_text_that_is_excluded_in_another_run_are_withheld(is_experiment, capsys):
    other, own = ("", "trial") if is_experiment else ("trial", "")
    write_files("pilot/a.txt", "member/member.toml")
    write_text("pilot/Acme/a.txt", f"{generate_text('start', 2000)} {(passage := generate_text('passage', 400))}")
    scan_texts(data="pilot", experiment=other)
    scan_texts("Acme", experiment=own)
    for index in range(20):
        write_text(f"data/{index}.txt", f"{generate_text(index, 200)} {passage}")
    assert scan_texts(experiment=own) == scan_texts(experiment=own) == PUBLIC
    assert set(print_texts(capsys, experiment=own)) == PUBLIC
    for index in range(20):
        write_text(f"pilot/{index}.txt", f"{generate_text(index, 200)} {passage}")
    scan_texts(data="pilot", experiment=other)
    write_text("data/last.txt", f"{generate_text('last', 200)} {passage}")
    assert set(print_texts(capsys, experiment=own)) == scan_texts(experiment=own) == PUBLIC


def test_later_scan_of_an_experiment_keeps_the_common_text_of_production():
    write_files("pilot/a.txt", "member/member.toml")
    for path in ["pilot/Acme/a.txt", *(f"data/{index}.txt" for index in range(40))]:
        write_text(path, f"{generate_text(path, 60)} {generate_text('form', 400)}")
    for patterns in ([], ["Acme"], []):
        scan_texts(data="pilot", experiment="trial")
        assert len(scan_texts(*patterns) - PUBLIC) == 40


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="production counts the contracts of its next scan")
def test_stopped_production_withholds_quotations_that_arrive_after_an_experiment_applied_the_exclusion():
    write_files("data/General/a.txt", "member/member.toml")
    write_text("data/Acme/a.txt", f"{generate_text('start', 1000)} {(passage := generate_text('passage', 400))}")
    scan_texts()
    scan_texts("Acme", data="data/General", experiment="trial")
    for index in range(20):
        write_text(f"data/General/{index}.txt", f"{generate_text(index, 200)} {passage}")
    assert scan_texts() == PUBLIC | {"data/General/a.txt"}


@pytest.mark.parametrize("is_known", [False, True], ids=["new forms", "scanned forms"])
def test_stopped_production_keeps_the_forms_that_preceded_an_exclusion_in_an_experiment(is_known):
    write_files("data/General/a.txt", "member/member.toml")
    scan_texts()
    for path in ["data/Acme/a.txt", *(f"data/{index}.txt" for index in range(40))]:
        write_text(path, f"{generate_text(path, 60)} {generate_text('form', 400)}")
    if is_known:
        scan_texts()
    scan_texts("Acme", data="data/General", experiment="trial")
    assert len(scan_texts() - PUBLIC) == 41


def write_short_forms():
    """Writes 30 completion records and data/Acme/a.txt, each with 600 shared words and 100 others."""
    leases = [f"{generate_text(index, 100)} {generate_text('form', 600)}" for index in range(31)]
    write_text("data/Acme/a.txt", leases.pop())
    write_records("data/b.jsonl", [{"prompt": lease, "completion": " no"} for lease in leases])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="questions about the document have the same fingerprints")
def test_records_on_the_short_form_of_an_excluded_document_make_it_common():
    write_short_forms()
    with open_corpus(create_arguments(exclude=["Acme"])) as corpus:
        assert corpus.count_contracts("completion") == 30


def test_error_names_the_excluded_form_that_withholds_all_records_and_its_remedy_restores_them(caplog):
    write_short_forms()
    with pytest.raises(NoDataError, match=r"share a form with an excluded document.*docs/contracts\.md"):
        scan_texts("Acme", data=["data/Acme", "data/b.jsonl"])
    assert "Acme/a.txt', which --exclude 'Acme' covers" in caplog.text
    write_text("data/Acme/a.jsonl", text := Path("data/Acme/a.txt").read_text())
    Path("data/Acme/a.txt").unlink()
    write_text("data/copy.txt", f"Copy of {text}")
    EXCLUSIONS_PATH.write_text("lifted: Acme\n")
    with open_corpus(create_arguments(exclude=["Acme/"])) as corpus:
        assert (corpus.count_contracts("completion"), list_texts(corpus)) == (30, PUBLIC)


def test_questions_that_quote_all_but_the_heading_of_an_excluded_document_are_withheld():
    write_text("data/Acme/a.txt", f"{generate_text('heading', 60)} {(body := generate_text('body', 600))}")
    records = [{"prompt": f"{body} {generate_text(index, 60)}", "completion": " no"} for index in range(30)]
    write_records("data/b.jsonl", records)
    with open_corpus(create_arguments(exclude=["Acme"])) as corpus:
        assert not corpus.count_contracts("completion")
