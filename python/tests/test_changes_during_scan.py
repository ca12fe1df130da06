"""A file that appears or changes after a scan has applied the exclusions is reported and not read."""

import json
import os
import shutil
from pathlib import Path

import pytest
from test_corpus import list_texts
from test_exclusions import PUBLIC, enter_directory, save_by_rename, scan_texts, write_files
from test_share_outages import ORIGINAL, PROBLEMS_PATH, arguments, has_birth_times

from sparsemerge.agent.update_hold import UpdateHold
from sparsemerge.commands.corpus_monitor import monitor_corpus
from sparsemerge.commands.scan import open_corpus, run_scan
from sparsemerge.documents import listing, parallel_reading
from sparsemerge.documents.contracts import read_file
from sparsemerge.documents.extraction import Problem
from sparsemerge.errors import SparsemergeError

__all__ = ["arguments", "enter_directory", "has_birth_times"]

SECRET = "data/Litigation/secret.txt"
DETAIL = "it appeared or changed after this scan applied the exclusions"


@pytest.fixture
def changes(monkeypatch):
    """A list of functions, which the next scan removes and calls between its two walks."""

    def apply_changes(walker):
        while pending:
            pending.pop(0)()
        return report_progress(walker)

    pending, report_progress = [], listing._report_progress
    monkeypatch.setattr(listing, "_report_progress", apply_changes)
    write_files(SECRET)
    os.utime(SECRET, (1, 1))
    return pending


@pytest.mark.parametrize("target", ["data/Sales/secret.txt", "data/Sales/renamed.txt", ORIGINAL])
def test_copy_during_a_scan_is_reported_and_not_read(target, changes, has_birth_times):
    write_files(ORIGINAL)
    changes.append(lambda: shutil.copy2(SECRET, target))
    expected_texts = PUBLIC | ({ORIGINAL} - {target})
    assert scan_texts("Litigation") == expected_texts
    assert [target in line for line in PROBLEMS_PATH.read_text().splitlines() if DETAIL in line] == [True]
    assert scan_texts() == expected_texts
    assert "may be a copy" in PROBLEMS_PATH.read_text()


def test_move_to_another_file_system_during_a_scan_is_not_read_and_stops_the_next_one(changes, has_birth_times):
    changes.append(lambda: shutil.copytree("data/Litigation", "data/Disputes"))
    changes.append(lambda: shutil.rmtree("data/Litigation"))
    assert scan_texts("Litigation") == PUBLIC
    with pytest.raises(SparsemergeError, match=r"Disputes/secret.txt may be a file that --exclude 'Litigation'"):
        scan_texts()


def test_copy_on_a_share_that_is_mounted_during_a_scan_is_not_read(changes, has_birth_times):
    shutil.copytree("data/Litigation", "unmounted")
    changes.append(lambda: Path("unmounted").rename("data/Share"))
    assert scan_texts("Litigation") == PUBLIC


def test_review_omits_a_file_that_is_overwritten_after_its_directory_was_listed(changes, has_birth_times):
    write_files("data/Sales/second.txt")
    items = listing.select_files(Path("data"), ["Litigation"], Path("member"), is_review=True)
    assert Path("data/Sales/public.txt") in items  # Advances the iterator to that item.
    shutil.copy2(SECRET, "data/Sales/second.txt")
    (problem,) = items
    assert isinstance(problem, Problem) and DETAIL in str(problem)


def test_other_file_that_changes_during_a_scan_is_read_by_the_next_one(changes, has_birth_times):
    write_files(ORIGINAL)
    changes.append(lambda: save_by_rename(Path(ORIGINAL), "revised"))
    changes.append(lambda: write_files("data/new.txt"))
    changes.append(lambda: Path("data/Sales/public.txt").chmod(0o600))
    assert scan_texts("Litigation") == PUBLIC
    assert scan_texts() == PUBLIC | {"revised", "data/new.txt"}


def test_file_of_a_running_trainer_that_is_edited_during_a_scan_is_read_at_the_next_start(arguments, changes):
    arguments.exclude = ["Litigation"]
    with open_corpus(arguments) as corpus:
        changes.append(lambda: Path(ORIGINAL).write_text("revised"))
        for _ in range(2):
            corpus.scan_files(arguments.data, arguments.exclude, corpus.list_file_keys())
            assert list_texts(corpus) == PUBLIC
            assert any("a.txt" in message and "next start" in message for message in corpus.list_problems())
    assert scan_texts() == PUBLIC | {"revised"}


@pytest.mark.parametrize("command", ["train", "adapt"])
def test_file_that_is_overwritten_between_its_listing_and_its_read_is_not_used(command, arguments, monkeypatch):
    def overwrite_and_read(path):
        if path.name == "a.txt":
            shutil.copy2(SECRET, path)
        return read_file(path)

    write_files(SECRET)
    arguments.exclude = ["Litigation"]
    monkeypatch.setattr(parallel_reading, "read_file", overwrite_and_read)
    if command == "train":
        with monitor_corpus(arguments, UpdateHold(arguments.directory), None) as monitor:
            assert list_texts(monitor._corpus) == PUBLIC
    else:
        with open_corpus(arguments) as corpus:
            assert list_texts(corpus) == PUBLIC


@pytest.mark.parametrize("suffix", [".txt", ".jsonl"])
@pytest.mark.parametrize("replace_file", [shutil.copy2, os.link, os.symlink])
def test_review_omits_a_file_that_is_replaced_just_before_its_read(
    suffix, replace_file, arguments, has_birth_times, monkeypatch, capfd, caplog
):
    def replace_and_read(path):
        if path.name == target.name:
            path.unlink()
            replace_file(secret.absolute(), path)
        return read_file(path)

    secret, target = Path(f"data/Litigation/secret{suffix}"), Path(f"data/Sales/target{suffix}")
    secret.parent.mkdir()
    secret.write_text('{"text": "privileged"}')
    target.write_text('{"text": "ordinary"}')
    arguments.exclude, arguments.print_text = ["Litigation"], True
    monkeypatch.setattr(parallel_reading, "read_file", replace_and_read)
    run_scan(arguments)
    assert {json.loads(line)["text"] for line in capfd.readouterr().out.splitlines()} == PUBLIC | {ORIGINAL}
    assert f"{target.name}' is unreadable: it changed or disappeared during its read" in caplog.text


def test_json_lines_file_that_is_overwritten_during_its_read_keeps_only_the_earlier_records(monkeypatch):
    def read_and_overwrite(path):
        for index, result in enumerate(read_file(path)):
            if index == 1:
                shutil.copy(SECRET, path)
            yield result

    write_files(SECRET)
    Path(SECRET).write_text('{"text": "withheld"}\n' * 2000)
    Path("data/records.jsonl").write_text('{"text": "ordinary"}\n' * 1000)
    monkeypatch.setattr(parallel_reading, "read_file", read_and_overwrite)
    assert scan_texts("Litigation") == PUBLIC | {"ordinary"}


def test_file_whose_share_is_unmounted_during_its_read_is_read_by_the_next_scan(monkeypatch):
    def read_and_unmount(path):
        results = list(read_file(path))
        if path.parent.name == "Share":
            path.parent.rename("unmounted")
        return results

    write_files(SECRET, "data/Share/b.txt")
    with monkeypatch.context() as patch:
        patch.setattr(parallel_reading, "read_file", read_and_unmount)
        assert scan_texts("Litigation") == PUBLIC
    Path("unmounted").rename("data/Share")
    assert scan_texts() == PUBLIC | {"data/Share/b.txt"}
