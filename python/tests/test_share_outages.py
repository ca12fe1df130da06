"""A scan that misses a file does not forget what is known about it, and a copy stays excluded when it moves."""

import argparse
import contextlib
import json
import os
import random
import re
import shutil
import sqlite3
from pathlib import Path

import pytest
from test_corpus import generate_text, list_texts
from test_exclusions import PUBLIC, enter_directory, save_by_rename, scan_texts, write_files

from sparsemerge.agent.update_hold import UpdateHold
from sparsemerge.commands.corpus_monitor import monitor_corpus
from sparsemerge.commands.scan import open_corpus
from sparsemerge.documents import exclusion_store, fingerprints
from sparsemerge.documents.corpus import Corpus
from sparsemerge.errors import ContractWithdrawnError, SparsemergeError

__all__ = ["enter_directory"]

PROBLEMS_PATH = Path("member/data-problems.log")
ORIGINAL = "data/Share/a.txt"


@pytest.fixture(params=[True, False], ids=["birth times", "no birth times"])
def has_birth_times(request, monkeypatch):
    """Subtracts the inode from each birth time, because files of one clock tick would share a trait."""

    def get_unique_birth_time(path):
        birth_time = get_birth_time(path) if request.param else 0
        return birth_time and birth_time - Path(path).stat().st_ino

    get_birth_time = fingerprints._get_birth_time
    monkeypatch.setattr(fingerprints, "_get_birth_time", get_unique_birth_time)


@contextlib.contextmanager
def unmount_share(name="Share"):
    """Leaves an empty mount point. The files keep their inodes."""
    Path("data", name).rename(f"unmounted {name}")
    Path("data", name).mkdir()
    yield
    Path(f"unmounted {name}").replace(Path("data", name))


def write_original_and_backup():
    write_files(ORIGINAL)
    os.utime(ORIGINAL, (1, 1))
    shutil.copytree("data/Share", "data/Backup")
    assert scan_texts("Backup") == PUBLIC | {ORIGINAL}


@pytest.mark.parametrize("is_backup_mounted", [True, False])
def test_original_of_an_excluded_backup_is_read_after_an_outage(is_backup_mounted, has_birth_times):
    write_original_and_backup()
    with unmount_share():
        assert scan_texts() == scan_texts() == PUBLIC
    with contextlib.nullcontext() if is_backup_mounted else unmount_share("Backup"):
        assert scan_texts() == PUBLIC | {ORIGINAL}
    Path("data/Share").rename("data/Renamed")
    assert scan_texts() == PUBLIC | {ORIGINAL}


@pytest.mark.parametrize("path", [ORIGINAL, "data/Sales/a.txt"])
def test_copy_of_a_backup_is_not_read_after_its_original_was_removed(path, has_birth_times):
    write_original_and_backup()
    Path(ORIGINAL).rename("old inode")
    assert scan_texts() == PUBLIC
    shutil.copy2("data/Backup/a.txt", path)
    assert scan_texts() == PUBLIC


def test_original_that_is_overwritten_with_a_covered_file_is_not_read(has_birth_times):
    write_original_and_backup()
    write_files("data/Backup 2/secret.txt")
    scan_texts("Backup 2")
    shutil.copy2("data/Backup 2/secret.txt", ORIGINAL)
    assert scan_texts() == PUBLIC


def test_new_pattern_does_not_make_a_copy_an_original(has_birth_times):
    write_files("data/Acme/a.txt")
    scan_texts("Acme")
    for name in ("b.txt", "c.txt"):
        shutil.copy2("data/Acme/a.txt", f"data/{name}")
    assert scan_texts("b.txt") == PUBLIC


def test_original_is_read_if_its_backup_is_first_seen_during_an_outage(has_birth_times):
    write_files(ORIGINAL, "data/Backup/old.txt")
    scan_texts("Backup")
    shutil.copy2(ORIGINAL, "data/Backup")
    with unmount_share():
        scan_texts()
    assert scan_texts() == PUBLIC | {ORIGINAL}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a copy that was made during the outage")
def test_original_that_no_scan_has_seen_is_read_if_its_backup_is_first_seen_during_an_outage():
    write_files("data/Backup/old.txt")
    scan_texts("Backup")
    write_files(ORIGINAL)
    shutil.copy2(ORIGINAL, "data/Backup")
    with unmount_share():
        scan_texts()
    assert scan_texts() == PUBLIC | {ORIGINAL}


@pytest.mark.parametrize("name", ["a.txt", "b.txt"])
def test_copy_that_is_made_during_an_outage_of_its_share_is_not_read(name, has_birth_times):
    write_files(ORIGINAL, "data/Acme/old.txt")
    scan_texts("Acme")
    write_files("data/Acme/secret.txt")
    with unmount_share():
        scan_texts()
        shutil.copy2("data/Acme/secret.txt", f"unmounted Share/{name}")
    assert scan_texts() == scan_texts() == PUBLIC | ({ORIGINAL} - {f"data/Share/{name}"})


def test_used_file_that_is_moved_into_an_exclusion_and_back_is_not_read(has_birth_times):
    write_files(ORIGINAL, "data/Acme/Other/a.txt")
    scan_texts("Acme")
    path = Path(ORIGINAL).rename("data/Acme/a.txt")
    scan_texts()
    path.rename(ORIGINAL)
    with contextlib.suppress(SparsemergeError):
        assert scan_texts() == PUBLIC


def test_record_of_selected_files_is_bounded_and_keeps_the_current_ones(monkeypatch):
    monkeypatch.setattr(exclusion_store, "MAXIMUM_SELECTED_FILE_COUNT", 4)
    write_files(ORIGINAL, "data/Backup/old.txt")
    for index in range(1, 6):
        Path("data/draft.txt").write_text("x" * index)
        scan_texts("Backup")
    assert len(exclusion_store.load_selected_files(Path("member"))) == 4
    shutil.copy2(ORIGINAL, "data/Backup")
    with unmount_share():
        scan_texts()
    assert ORIGINAL in scan_texts()


def create_edited_copy():
    write_files("data/Acme/a.txt")
    scan_texts("Acme")
    Path("data/Drafts").mkdir()
    shutil.copy2("data/Acme/a.txt", path := Path("data/Drafts/copy.txt"))
    assert scan_texts() == PUBLIC
    path.write_text("a revised draft of the copy")
    assert scan_texts() == PUBLIC
    return path


@pytest.mark.parametrize("route", ["rename of its directory", "move between file systems", "second copy"])
def test_edited_copy_is_left_out_and_reported_at_another_path(route, has_birth_times):
    create_edited_copy()
    if route == "rename of its directory":
        Path("data/Drafts").rename("data/2026")
    else:
        shutil.copytree("data/Drafts", "data/2026")
    if route == "move between file systems":
        shutil.rmtree("data/Drafts")
    assert scan_texts() == PUBLIC
    assert re.search("2026/copy.txt.*may be a copy of what --exclude 'Acme'", PROBLEMS_PATH.read_text())


def test_copy_that_is_moved_and_saved_between_two_scans_stops_the_scan(has_birth_times):
    save_by_rename(create_edited_copy().rename("data/Sales/copy.txt"), "revised again")
    for _ in range(2):
        with pytest.raises(SparsemergeError, match=r"Sales/copy.txt may be a file that --exclude 'Acme'"):
            scan_texts()


def test_file_that_overwrites_a_copy_is_still_read_at_its_own_path(has_birth_times):
    path = create_edited_copy()
    write_files(ORIGINAL)
    shutil.copy2(ORIGINAL, path)
    assert scan_texts() == PUBLIC | {ORIGINAL}
    with unmount_share():
        assert scan_texts() == PUBLIC
    assert scan_texts() == PUBLIC | {ORIGINAL}


@pytest.fixture
def arguments():
    write_files(ORIGINAL)
    return argparse.Namespace(data=Path("data"), directory=Path("member"), exclude=[], scan_only=False)


def expect_restart(monitor):
    with pytest.raises(ContractWithdrawnError):
        monitor.check_contracts()


@pytest.mark.parametrize("has_other_scan", [False, True])
@pytest.mark.parametrize("is_new_run", [False, True])
def test_running_trainer_reports_its_missing_files_until_a_restart(arguments, has_other_scan, is_new_run, caplog):
    hold, outage = UpdateHold(arguments.directory), contextlib.ExitStack()
    with monitor_corpus(arguments, hold, None) as monitor:
        outage.enter_context(unmount_share())
        expect_restart(monitor)
    assert ORIGINAL not in list_stored_texts()
    if has_other_scan:
        with open_corpus(arguments):
            pass
    for _ in range(2):
        caplog.clear()
        file_keys = None if is_new_run else monitor.file_keys
        with monitor_corpus(arguments, hold, file_keys, monitor.used_file_keys) as monitor:
            assert re.fullmatch(r".*Share/a.txt.*missing.*restart the trainer.*\n", PROBLEMS_PATH.read_text())
            assert re.search("WARNING.*missing.*Share/a.txt.*restart the trainer", caplog.text)
    with monitor_corpus(arguments, hold, None):
        assert not PROBLEMS_PATH.read_text()
    outage.close()
    with monitor_corpus(arguments, hold, None, monitor.used_file_keys) as monitor:
        assert list_texts(monitor._corpus) == PUBLIC | {ORIGINAL}
    assert not PROBLEMS_PATH.read_text()


def list_stored_texts():
    with contextlib.closing(sqlite3.connect("member/corpus.sqlite")) as database:
        return "\n".join(text for (text,) in database.execute("SELECT text FROM samples"))


def list_texts_after_absence(arguments, remove_file, restore_file):
    """Returns the texts of a running trainer that scans once without ORIGINAL and once with it."""
    hold = UpdateHold(arguments.directory)
    with monitor_corpus(arguments, hold, None) as monitor:
        remove_file()
        expect_restart(monitor)
    restore_file()
    with monitor_corpus(arguments, hold, monitor.file_keys) as monitor:
        return list_texts(monitor._corpus)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a path does not identify a withdrawn file")
def test_running_trainer_reads_its_missing_files_when_they_return(arguments):
    outage = contextlib.ExitStack()
    texts = list_texts_after_absence(arguments, lambda: outage.enter_context(unmount_share()), outage.close)
    assert texts == PUBLIC | {ORIGINAL}


def test_running_trainer_does_not_read_a_withdrawn_file_that_is_saved_at_its_old_path(arguments):
    write_files("data/Litigation/other.txt")
    arguments.exclude, path = ["Litigation"], Path(ORIGINAL)
    texts = list_texts_after_absence(
        arguments, lambda: path.rename("data/Litigation/a.txt"), lambda: path.write_text("a privileged revision")
    )
    assert texts == PUBLIC
    assert re.search("Share/a.txt.*next start", PROBLEMS_PATH.read_text())


def test_file_that_repeatedly_disappears_interrupts_the_trainer_once(arguments):
    hold = UpdateHold(arguments.directory)
    with monitor_corpus(arguments, hold, None) as monitor:
        Path(ORIGINAL).unlink()
        expect_restart(monitor)
    with monitor_corpus(arguments, hold, monitor.file_keys) as monitor:
        for _ in range(2):
            write_files(ORIGINAL)
            monitor.check_contracts()
            Path(ORIGINAL).unlink()
            monitor.check_contracts()
        assert list_texts(monitor._corpus) == PUBLIC


def test_draft_stays_with_its_contract_at_the_path_of_a_removed_one():
    def list_sides():
        corpus.scan_files(Path("data/Share"))
        return [{corpus.get_record(key)["text"].split()[0] for key in corpus.list_passages(side)} for side in (0, 1)]

    Path("data/Share").mkdir()
    for index in range(120):
        Path(f"data/Share/{index}.txt").write_text(f"{index} {generate_text(index)}")
    with contextlib.closing(Corpus(Path("member/corpus.sqlite"))) as corpus:
        training, held_out = list_sides()
        removed = [min(training), min(held_out)]
        for number in removed:
            Path(f"data/Share/{number}.txt").unlink()
        expected = list_sides()
        for number, source in zip(removed, [max(held_out), max(training)], strict=True):
            Path(f"data/Share/{number}.txt").write_text(Path(f"data/Share/{source}.txt").read_text() + " Signed.")
        assert list_sides() == expected


@pytest.mark.parametrize("pattern", ["Share", "a.txt"])
def test_excluded_file_does_not_return_to_a_running_trainer_that_loses_the_pattern(arguments, pattern):
    with open_corpus(arguments) as corpus:
        file_keys = corpus.list_file_keys()
        for patterns in ([pattern], []):
            corpus.scan_files(arguments.data, patterns, corpus.list_file_keys())
            assert list_texts(corpus) == PUBLIC
            assert not list(corpus.iterate_missing_paths(file_keys))


@pytest.mark.parametrize("change", ["edit before", "edit during", "edit before and rename", "draft in JSON Lines"])
def test_contract_stays_on_its_side_of_the_split_through_an_outage(change):
    def list_held_out_numbers():
        corpus.scan_files(Path("data"))
        return {corpus.get_record(key)["text"].split()[0] for key in corpus.list_passages(True)}

    def write_contracts(directory, suffix):
        for index in range(120):
            Path(directory, f"{index}.txt").write_text(f"{index} {generate_text(index)}{suffix}")

    Path("data/Share").mkdir()
    write_contracts("data/Share", "")
    corpus = Corpus(Path("member/corpus.sqlite"))
    expected = list_held_out_numbers()
    if change.startswith("edit before"):
        write_contracts("data/Share", " Signed.")
    elif change == "draft in JSON Lines":
        records = ({"text": f"{index} {generate_text(index)} Signed."} for index in range(120))
        Path("data/Share/drafts.jsonl").write_text("\n".join(map(json.dumps, records)))
    assert expected and list_held_out_numbers() == expected
    with unmount_share():
        assert not list_held_out_numbers()
        assert generate_text(0)[:100].encode() not in Path("member/corpus.sqlite").read_bytes()
        if change == "edit during":
            write_contracts("unmounted Share", " Signed.")
    if change.endswith("rename"):
        Path("data/Share").rename("data/Renamed")
    assert list_held_out_numbers() == expected


def change_secret_file(generator, step):
    """Applies one random copy, edit or move to an excluded file or a copy of one. Returns its description."""
    paths = sorted(Path("data").rglob("secret*.txt"))
    directories = sorted(path for path in Path("data/Drafts").iterdir() if path.is_dir())
    if not (paths and directories):
        return "nothing"
    source, parent = generator.choice(paths), generator.choice(directories)
    target = parent / generator.choice([source.name, f"secret {step}.txt"])
    kind = generator.choice(["copy", "copy", "edit", "edit", "save", "move", "move by copying", "directory rename"])
    if kind == "edit":
        source.write_text(source.read_text() + "!" * (step + 1))
    elif kind == "save":
        save_by_rename(source, source.read_text() + "!" * (step + 1))
    elif kind == "directory rename":
        parent.rename(target := parent.with_name(f"renamed {step}"))
    elif target.exists():
        return "nothing"
    elif kind == "move":
        source.rename(target)
    else:
        shutil.copy2(source, target)
        source.unlink() if kind == "move by copying" else None
    return f"{kind} of {source} to {target}"


@pytest.mark.parametrize("seed", range(6))
def test_no_sequence_of_copies_and_outages_reveals_excluded_text_or_loses_an_original(seed, has_birth_times):
    generator, history, outages = random.Random(seed), [], {}
    originals = [f"data/Share/open {index}.txt" for index in range(3)]
    write_files(*(paths := [*originals, "data/Litigation/secret a.txt", "data/Litigation/secret b.txt"]))
    for index, path in enumerate(paths):
        os.utime(path, (index, index))
    for name in "AB":
        Path("data/Drafts", name).mkdir(parents=True)
    shutil.copytree("data/Share", "data/Backup")
    scan_texts("Backup", "Litigation")
    expected_texts, are_originals_known = PUBLIC | set(originals), True
    for step in range(25):
        if generator.random() < 0.3:
            name = generator.choice(["Share", "Share", "Backup", "Litigation", "Drafts"])
            history.append(f"{'mount' if name in outages else 'unmount'} {name}")
            if name in outages:
                outages.pop(name).close()
            else:
                outages.setdefault(name, contextlib.ExitStack()).enter_context(unmount_share(name))
        else:
            history.append(change_secret_file(generator, step))
        adds_files, remedies = generator.random() < 0.5, []
        while True:
            try:
                texts = scan_texts(*remedies, adds_files=adds_files)
                break
            except SparsemergeError as error:
                remedies = re.findall(r"(/[^;]+) may be a file", str(error))
                assert remedies and all("/secret" in path for path in remedies), history
        are_originals_known = "Share" not in outages and (adds_files or are_originals_known)
        assert texts == (expected_texts if are_originals_known else PUBLIC), history


def test_file_that_is_missing_after_the_second_scan_is_withdrawn(arguments):
    with open_corpus(arguments) as corpus:
        corpus.scan_files(arguments.data, [], corpus.list_file_keys())
        with unmount_share():
            assert corpus.drop_changed_files()
        assert list_texts(corpus) == PUBLIC
        assert any("a.txt" in message for message in corpus.list_problems())


def test_outage_causes_only_one_discard(arguments):
    hold, outage = UpdateHold(arguments.directory), contextlib.ExitStack()
    with monitor_corpus(arguments, hold, None) as monitor:
        outage.enter_context(unmount_share())
        expect_restart(monitor)
    Path("member/discard-residual").unlink()
    with monitor_corpus(arguments, hold, monitor.file_keys, monitor.used_file_keys):
        outage.close()
    with monitor_corpus(arguments, hold, None):
        assert not Path("member/discard-residual").exists()
