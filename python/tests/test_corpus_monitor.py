"""A running trainer keeps its own files, notices their changes, and is not stalled by them."""

import argparse
import fcntl
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from scan_arguments import create_arguments

from sparsemerge.agent.send_barrier import SendBarrier
from sparsemerge.commands.corpus_monitor import monitor_corpus
from sparsemerge.commands.scan import open_corpus
from sparsemerge.documents import selection
from sparsemerge.documents.corpus import Corpus
from sparsemerge.errors import ContractWithdrawnError


@pytest.fixture
def arguments(tmp_path):
    for name in ("data", "member"):
        (tmp_path / name).mkdir()
    (tmp_path / "data/lease.txt").write_text("lease")
    (tmp_path / "data/export.jsonl").write_text('{"text": "record"}\n')
    return create_arguments(data=tmp_path / "data", directory=tmp_path / "member", exclude=[], scan_only=False)


@pytest.mark.parametrize(("change_count", "expected_count"), [(1, 3), (100, 1)])
def test_barrier_ends_although_a_file_changes_during_scans(arguments, monkeypatch, change_count, expected_count):
    def scan_and_append(*values):
        summary = scan_files(*values)
        if texts:
            with (arguments.data / "export.jsonl").open("a") as file:
                print(json.dumps({"text": texts.pop()}), file=file)
        return summary

    barrier, directory = SendBarrier(arguments.directory), arguments.directory
    with monitor_corpus(arguments, barrier, None):
        (directory / "discard-residual").unlink()
    scan_files, texts = Corpus.scan_files, [f"record {index}" for index in range(change_count)]
    monkeypatch.setattr(Corpus, "scan_files", scan_and_append)
    with monitor_corpus(arguments, barrier, None) as monitor:
        monitor.check_contracts()
        assert not (directory / "scan-pending").exists()
        assert monitor._corpus.count_contracts() == expected_count
    is_dropped = expected_count == 1
    assert (directory / "discard-residual").exists() == is_dropped
    assert ("it changed during a scan" in (directory / "data-problems.log").read_text()) == is_dropped


def test_stop_signal_does_not_wait_for_a_blocked_check(arguments, monkeypatch):
    def check_files(_):
        if threading.current_thread() is not threading.main_thread():
            is_blocked.set()
            is_released.wait(60)
            is_blocked.clear()
        return iter([False])

    def interrupt_trainer():
        with monitor_corpus(arguments, SendBarrier(arguments.directory), None):
            monkeypatch.setattr(Corpus, "iterate_file_checks", check_files)
            is_blocked.wait()
            raise KeyboardInterrupt

    is_blocked, is_released = threading.Event(), threading.Event()
    with pytest.raises(KeyboardInterrupt):
        interrupt_trainer()
    assert is_blocked.is_set()
    is_released.set()


def test_check_in_another_thread_finds_a_change_and_leaves_it_to_the_trainer(arguments):
    with monitor_corpus(arguments, SendBarrier(arguments.directory), None) as monitor, ThreadPoolExecutor() as threads:
        assert not threads.submit(monitor.find_change).result()
        (arguments.data / "lease.txt").unlink()
        assert threads.submit(monitor.find_change).result()
        with pytest.raises(ContractWithdrawnError):
            monitor.check_contracts()
        assert threads.submit(monitor.find_change).result()  # The scan has stopped the monitor.


def list_texts(corpus):
    return {corpus.get_record(key)["text"] for side in (False, True) for key in corpus.list_passages(side)}


def test_data_link_with_a_new_target_withdraws_the_missing_contracts(arguments, tmp_path):
    (export := tmp_path / "export").mkdir()
    for name in ("lease", "new"):
        (export / f"{name}.txt").write_text(name)
    (link := tmp_path / "current").symlink_to(arguments.data)
    arguments.data, barrier = link, SendBarrier(arguments.directory)
    with monitor_corpus(arguments, barrier, None) as monitor:
        (tmp_path / "next").symlink_to(export)
        (tmp_path / "next").replace(link)
        with pytest.raises(ContractWithdrawnError):
            monitor.check_contracts()
    with monitor_corpus(arguments, barrier, monitor.file_keys) as monitor:
        assert list_texts(monitor._corpus) == {"lease"}


def test_missing_files_that_exist_behind_links_cause_no_further_scans(arguments):
    for name in ("x", "y"):
        (arguments.data / name).mkdir()
        (arguments.data / name / "contract.txt").write_text(name)
    with monitor_corpus(arguments, SendBarrier(arguments.directory), None) as monitor:
        for name in ("x", "y"):
            (arguments.data / name).rename(arguments.data / f"archive-{name}")
            with pytest.raises(ContractWithdrawnError):
                monitor.check_contracts()
            monitor.end_scan()
            monitor.check_contracts()
            (arguments.data / name).symlink_to(f"archive-{name}")
            monitor.check_contracts()
        with mock.patch.object(monitor, "_scan_again", wraps=monitor._scan_again) as scan_again:
            for _ in range(3):
                monitor.check_contracts()
    assert not scan_again.called


def test_scan_of_another_command_does_not_change_the_files_of_a_run(arguments):
    barrier = SendBarrier(arguments.directory)
    with monitor_corpus(arguments, barrier, None) as monitor:
        (arguments.directory / "discard-residual").unlink()
    (arguments.data / "new.txt").write_text("new")
    with open_corpus(argparse.Namespace(**vars(arguments) | {"scan_only": True, "exclude": ["lease.txt"]})):
        pass
    with monitor_corpus(arguments, barrier, monitor.file_keys) as monitor:
        assert list_texts(monitor._corpus) == {"lease", "record"}
    assert not (arguments.directory / "discard-residual").exists()


def test_check_does_not_need_the_working_directory(arguments, tmp_path, monkeypatch):
    (working_directory := tmp_path / "job").mkdir()
    monkeypatch.chdir(working_directory)
    arguments.exclude = ["lease.txt"]
    with monitor_corpus(arguments, SendBarrier(arguments.directory), None) as monitor:
        working_directory.rmdir()
        monitor.check_contracts()
        assert not (arguments.directory / "scan-pending").exists()


def test_barrier_begins_when_the_monitor_ends(arguments):
    with monitor_corpus(arguments, SendBarrier(arguments.directory), None):
        pass
    with (arguments.directory / "hold.lock").open() as lock_file, pytest.raises(BlockingIOError):
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)


@pytest.mark.parametrize("link_name", ["Litigation/Acme", "Litigation/2027/Acme", "Sales/Litigation"])
def test_new_excluded_link_withdraws_its_target(arguments, link_name):
    for name in ("Litigation", "Acme"):
        (arguments.data / name).mkdir()
    (arguments.data / "Acme/loan.txt").write_text("loan")
    arguments.exclude, link = ["Litigation"], arguments.data / link_name
    with monitor_corpus(arguments, SendBarrier(arguments.directory), None) as monitor:
        link.parent.mkdir(exist_ok=True)
        link.symlink_to(arguments.data / "Acme")
        with pytest.raises(ContractWithdrawnError):
            monitor.check_contracts()
        assert list_texts(monitor._corpus) == {"lease", "record"}


@pytest.mark.parametrize("is_target_linked", [False, True])
@pytest.mark.parametrize(
    ("pattern", "link_name"),
    [(".private", ".private/Acme"), ("Trash", "Trash/Acme"), ("Litigation/*.txt", "Sales/Litigation")],
)
def test_new_link_withdraws_its_target_by_each_route(arguments, pattern, link_name, is_target_linked):
    (excluded_directory := arguments.data / pattern.partition("/")[0]).mkdir()
    (excluded_directory / "claim.txt").write_text("a privileged claim")
    (target := (arguments.data.parent if is_target_linked else arguments.data) / "Acme").mkdir()
    (target / "loan.txt").write_text("loan")
    if is_target_linked:
        (arguments.data / "Share").symlink_to(target)
    arguments.exclude, link = [pattern], arguments.data / link_name
    with monitor_corpus(arguments, SendBarrier(arguments.directory), None) as monitor:
        link.parent.mkdir(exist_ok=True)
        link.symlink_to(target)
        with pytest.raises(ContractWithdrawnError):
            monitor.check_contracts()
        assert list_texts(monitor._corpus) == {"lease", "record"}


@pytest.mark.parametrize("link_name", ["Acme/Litigation", "Acme/2027/Litigation"])
def test_new_link_to_a_parent_withdraws_the_files_that_match_through_it(arguments, link_name):
    for name in ("Litigation", "Acme"):
        (arguments.data / name).mkdir()
        (arguments.data / name / f"{name}.txt").write_text(name)
    arguments.exclude, link = ["Litigation/*.txt"], arguments.data / link_name
    with monitor_corpus(arguments, SendBarrier(arguments.directory), None) as monitor:
        link.parent.mkdir(exist_ok=True)
        link.symlink_to(arguments.data / "Acme")
        with pytest.raises(ContractWithdrawnError):
            monitor.check_contracts()
        assert list_texts(monitor._corpus) == {"lease", "record"}


@pytest.mark.parametrize("is_link_new", [False, True])
def test_files_of_an_excluded_linked_directory_are_compared_once(arguments, is_link_new):
    for directory in (archive := arguments.data.parent / "archive", arguments.data / "Litigation"):
        directory.mkdir()
    (archive / "claim.txt").write_text("claim")
    arguments.exclude, link = ["Litigation"], arguments.data / "Litigation/archive"
    if not is_link_new:
        link.symlink_to(archive)
    with monitor_corpus(arguments, SendBarrier(arguments.directory), None) as monitor:
        monitor.close()
        if is_link_new:
            link.symlink_to(archive)
        monitor.check_contracts()
        with mock.patch.object(selection, "UnreadFile", wraps=selection.UnreadFile) as unread_file_mock:
            monitor.check_contracts()
        assert not unread_file_mock.called
        (archive / "used.txt").symlink_to(arguments.data / "lease.txt")
        with pytest.raises(ContractWithdrawnError):
            monitor.check_contracts()


def test_only_an_excluded_link_to_a_used_file_causes_a_scan(arguments):
    (arguments.data / "Litigation").mkdir()
    arguments.exclude = ["Litigation"]
    with (
        monitor_corpus(arguments, SendBarrier(arguments.directory), None) as monitor,
        mock.patch.object(Corpus, "scan_files", autospec=True, side_effect=Corpus.scan_files) as scan_files,
    ):
        (arguments.data / "Litigation/claim.txt").write_text("claim")
        monitor.check_contracts()
        assert scan_files.call_count == 0
        (arguments.data / "shortcut.txt").symlink_to("lease.txt")
        (arguments.data / "new.txt").write_text("new")
        for name, target in {"unused": "../new.txt", "broken": "missing", "parent": "../..", "root": ".."}.items():
            (arguments.data / "Litigation" / name).symlink_to(target)
        (arguments.data.parent / "outside.txt").symlink_to("data/lease.txt")
        monitor.check_contracts()
        assert scan_files.call_count == 0
        assert not (arguments.directory / "scan-pending").exists()
        (arguments.data / "Litigation/used.txt").symlink_to("../shortcut.txt")
        with pytest.raises(ContractWithdrawnError):
            monitor.check_contracts()
        monitor.end_scan()
        for _ in range(2):
            monitor.check_contracts()
        assert scan_files.call_count == 1
        assert not (arguments.directory / "scan-pending").exists()


def test_copy_into_an_excluded_directory_withdraws_its_original(arguments):
    (arguments.data / "Litigation").mkdir()
    arguments.exclude = ["Litigation"]
    with monitor_corpus(arguments, SendBarrier(arguments.directory), None) as monitor:
        (arguments.data / "Litigation/exhibit.md").write_text("Lease")
        with pytest.raises(ContractWithdrawnError):
            monitor.check_contracts()
        assert list_texts(monitor._corpus) == {"record"}


def test_link_causes_one_scan_even_if_its_target_stays_in_the_corpus(arguments):
    (arguments.data / "Litigation").mkdir()
    arguments.exclude = ["Litigation"]
    with (
        monitor_corpus(arguments, SendBarrier(arguments.directory), None) as monitor,
        mock.patch.object(Corpus, "scan_files") as scan_files,
        mock.patch.object(Corpus, "withhold_files", return_value=False),
    ):
        monitor.close()  # If its thread found the link first, the scan would follow only after that thread's exit.
        (arguments.data / "Litigation/used.txt").symlink_to("../lease.txt")
        for _ in range(2):
            monitor.check_contracts()
        assert scan_files.call_count == 1
        assert not (arguments.directory / "scan-pending").exists()
