"""Excluded text that appears in a file during a scan is not used."""

import json
import os
import shutil
from pathlib import Path

import pytest
from test_corpus import list_texts
from test_exclusions import PUBLIC, enter_directory, scan_texts, write_files
from test_share_outages import ORIGINAL, PROBLEMS_PATH, arguments

from sparsemerge.agent.send_barrier import SendBarrier
from sparsemerge.commands.corpus_monitor import monitor_corpus
from sparsemerge.commands.scan import open_corpus, run_scan
from sparsemerge.documents import parallel_reading
from sparsemerge.documents.contracts import read_file
from sparsemerge.documents.selection import Selection

__all__ = ["arguments", "enter_directory"]

SECRET = "data/Litigation/secret.txt"


@pytest.fixture
def changes(monkeypatch):
    """A list of functions, which the next scan removes and calls between its two walks."""

    def apply_changes(selection):
        while pending:
            pending.pop(0)()
        return list_files(selection)

    pending, list_files = [], Selection.list_files
    monkeypatch.setattr(Selection, "list_files", apply_changes)
    write_files(SECRET)
    return pending


@pytest.mark.parametrize("target", ["data/Sales/secret.txt", "data/Sales/renamed.txt", ORIGINAL])
def test_copy_during_a_scan_is_reported_and_not_read(target, changes):
    write_files(ORIGINAL)
    changes.append(lambda: shutil.copy2(SECRET, target))
    expected_texts = PUBLIC | ({ORIGINAL} - {target})
    assert scan_texts("Litigation") == expected_texts
    assert f"{target}' is excluded: it has text of" in PROBLEMS_PATH.read_text()
    assert scan_texts() == expected_texts


def test_move_to_another_file_system_during_a_scan_is_not_read(changes):
    changes.append(lambda: shutil.copytree("data/Litigation", "data/Disputes"))
    changes.append(lambda: shutil.rmtree("data/Litigation"))
    assert scan_texts("Litigation") == PUBLIC
    assert scan_texts() == PUBLIC


def test_copy_on_a_share_that_is_mounted_during_a_scan_is_not_read(changes):
    shutil.copytree("data/Litigation", "unmounted")
    changes.append(lambda: Path("unmounted").rename("data/Share"))
    assert scan_texts("Litigation") == PUBLIC


@pytest.mark.parametrize("command", ["train", "adapt"])
def test_file_that_is_overwritten_between_its_listing_and_its_read_is_not_used(command, arguments, monkeypatch):
    def overwrite_and_read(source, filter_member):
        if source.path.name == "a.txt":
            shutil.copy2(SECRET, source.path)
        return read_file(source, filter_member)

    write_files(SECRET)
    arguments.exclude = ["Litigation"]
    monkeypatch.setattr(parallel_reading, "read_file", overwrite_and_read)
    if command == "train":
        with monitor_corpus(arguments, SendBarrier(arguments.directory), None) as monitor:
            assert list_texts(monitor._corpus) == PUBLIC
    else:
        with open_corpus(arguments) as corpus:
            assert list_texts(corpus) == PUBLIC


@pytest.mark.parametrize("suffix", [".txt", ".jsonl"])
@pytest.mark.parametrize("replace_file", [shutil.copy2, os.link, os.symlink])
def test_review_omits_a_file_that_is_replaced_just_before_its_read(
    suffix, replace_file, arguments, monkeypatch, capfd, caplog
):
    def replace_and_read(source, filter_member):
        if (path := source.path).name == target.name:
            path.unlink()
            replace_file(secret.absolute(), path)
        return read_file(source, filter_member)

    secret, target = Path(f"data/Litigation/secret{suffix}"), Path(f"data/Sales/target{suffix}")
    secret.parent.mkdir()
    secret.write_text('{"text": "privileged"}')
    target.write_text('{"text": "ordinary"}')
    arguments.exclude, arguments.print_text = ["Litigation"], True
    monkeypatch.setattr(parallel_reading, "read_file", replace_and_read)
    run_scan(arguments)
    assert {json.loads(line)["text"] for line in capfd.readouterr().out.splitlines()} == PUBLIC | {ORIGINAL}
    assert f"{target.name}' is excluded" in caplog.text or f"{target.name}:1' is excluded" in caplog.text


def test_json_lines_file_that_is_overwritten_during_its_read_yields_no_excluded_record(monkeypatch, changes):
    def read_and_overwrite(source, filter_member):
        for index, result in enumerate(read_file(source, filter_member)):
            if index == 1 and (path := source.path).name == "records.jsonl":
                shutil.copy(secret, path)
            yield result

    write_files(SECRET)
    secret = Path(SECRET).with_suffix(".jsonl")
    secret.write_text('{"text": "withheld"}\n' * 2000)
    Path("data/records.jsonl").write_text('{"text": "ordinary"}\n' * 1000)
    changes.append(lambda: monkeypatch.setattr(parallel_reading, "read_file", read_and_overwrite))
    assert scan_texts("Litigation") == PUBLIC | {"ordinary"}


def test_file_whose_share_is_unmounted_during_its_read_is_read_by_the_next_scan(monkeypatch):
    def read_and_unmount(source, filter_member):
        results, path = list(read_file(source, filter_member)), source.path
        if path.parent.name == "Share":
            path.parent.rename("unmounted")
        return results

    write_files(SECRET, "data/Share/b.txt")
    with monkeypatch.context() as patch:
        patch.setattr(parallel_reading, "read_file", read_and_unmount)
        scan_texts("Litigation")
    Path("unmounted").rename("data/Share")
    assert scan_texts() == PUBLIC | {"data/Share/b.txt"}


def test_excluded_file_whose_share_is_unmounted_before_its_read_is_fingerprinted_by_the_next_scan(monkeypatch):
    def unmount_and_read(source, filter_member):
        if source.path.parent.name == "Litigation":
            source.path.parent.rename("unmounted")
        return read_file(source, filter_member)

    write_files(SECRET)
    with monkeypatch.context() as patch:
        patch.setattr(parallel_reading, "read_file", unmount_and_read)
        scan_texts("Litigation")
    Path("unmounted").rename("data/Litigation")
    shutil.copy(SECRET, "data/copy.txt")
    assert scan_texts() == PUBLIC
