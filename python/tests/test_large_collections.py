"""In a large collection, neither a submission nor an edit accesses all files, and each withdrawal is still noticed."""

import contextlib
import os
import shutil
import signal
import threading
from pathlib import Path

import pytest
from scan_arguments import create_arguments
from test_blocked_mount import is_blocked, wait_until
from test_corpus import list_texts
from test_excluded_text import SECRET, write_text
from test_exclusions import EXCLUSIONS_PATH, PUBLIC, create_link, enter_directory, write_files
from test_tables import run_review

from sparsemerge.agent.send_barrier import CHECK_REQUEST_FILE_NAME, SendBarrier
from sparsemerge.commands import corpus_monitor
from sparsemerge.commands.corpus_sweeper import CorpusSweeper
from sparsemerge.documents import access_thread, storage
from sparsemerge.documents.access_thread import map_accesses
from sparsemerge.documents.passage_log import TrainingCorpus
from sparsemerge.errors import ContractWithdrawnError

__all__ = ["enter_directory"]

PATHS = [f"data/Share/{index}/a.txt" for index in range(30)]
REQUEST_PATH = Path("member", CHECK_REQUEST_FILE_NAME)


@pytest.fixture(autouse=True)
def write_large_collection(enter_directory, monkeypatch):
    monkeypatch.setattr(corpus_monitor, "MAXIMUM_SMALL_FILE_COUNT", len(PATHS) // 2)
    write_files(*PATHS, "data/Litigation/a.txt")


def start_monitor():
    return corpus_monitor.monitor_corpus(create_arguments(exclude=["Litigation"]), SendBarrier(Path("member")), None)


def read_passages(is_held_out=None):
    """Reads them as a trainer does, and returns their texts."""
    with contextlib.closing(TrainingCorpus(Path("member/corpus.sqlite"))) as corpus:
        sides = (False, True) if is_held_out is None else [is_held_out]
        return [corpus.get_record(key)["text"] for side in sides for key in corpus.list_passages(side)]


def wait_for_withdrawal(monitor):
    with pytest.raises(ContractWithdrawnError):
        wait_until(monitor.check_contracts)
    monitor.end_scan()


@pytest.mark.parametrize("is_held_out", [False, True])
def test_submission_checks_the_files_that_were_read_and_only_those_are_scanned_again(is_held_out, monkeypatch):
    def record_status(path):
        accessed_paths.add(os.fsdecode(path))
        return get_status(path)

    monkeypatch.setattr(CorpusSweeper, "_repeat_sweep", lambda *arguments: None)
    accessed_paths, get_status = set(), storage.get_status
    with start_monitor() as monitor:
        monkeypatch.setattr(storage, "get_status", record_status)
        path = next(text for text in read_passages(is_held_out) if text in PATHS)
        assert not monitor.find_change()
        Path(path).write_text("edited")
        assert monitor.find_change() and is_blocked()
        with pytest.raises(ContractWithdrawnError):
            monitor.check_contracts()
        assert list_texts(monitor._corpus) == (PUBLIC | {*PATHS, "edited"}) - {path}
        monitor.end_scan()
        assert not monitor.find_change() and not is_blocked()
    assert {item for item in accessed_paths if item.endswith(".txt")} == {str(Path(path).absolute())}


def test_change_of_a_recently_read_file_is_noticed_without_a_submission_or_a_pass_over_all_files(monkeypatch):
    def repeat_recent_sweep(sweeper, process, name, run_step):
        if name.startswith("recently"):
            repeat_sweep(sweeper, process, name, run_step)

    repeat_sweep = CorpusSweeper._repeat_sweep
    monkeypatch.setattr(CorpusSweeper, "_repeat_sweep", repeat_recent_sweep)
    with start_monitor() as monitor:
        path = next(text for text in read_passages(is_held_out=False) if text in PATHS)
        assert not monitor.find_change()
        monitor.close()
        Path(path).unlink()
        wait_until(lambda: monitor._sweeper.take_findings().changed_paths == {bytes(Path(path).absolute())})


def test_sweep_blocks_the_updates_at_a_deletion_and_notices_the_return():
    with start_monitor() as monitor:
        Path("member/discard-residual").unlink()
        Path(PATHS[0]).rename("moved.txt")
        wait_until(is_blocked)
        wait_for_withdrawal(monitor)
        assert Path("member/discard-residual").exists()
        assert list_texts(monitor._corpus) == PUBLIC | set(PATHS[1:])
        Path("moved.txt").rename(PATHS[0])
        wait_until(lambda: monitor.check_contracts() or PATHS[0] in list_texts(monitor._corpus))


@pytest.mark.parametrize("route", ["copy", "link", "link in its place", "line", "revocation"])
def test_each_route_of_a_withdrawal_is_noticed(route):
    Path("data/a.csv").write_text("text\nRent\n")
    run_review("approve", "data/a.csv", "--data=data")
    with start_monitor() as monitor:
        if route == "copy":
            shutil.copy(PATHS[0], "data/Litigation/b.txt")
        elif route == "link":
            create_link("data/Litigation/link", "../Share/0")
        elif route == "link in its place":
            Path(PATHS[0]).unlink()
            write_text("data/Litigation/new.txt", SECRET)
            create_link(PATHS[0], "../../Litigation/new.txt")
        elif route == "line":
            EXCLUSIONS_PATH.write_text("Litigation\nShare/0\n")
        else:
            run_review("revoke", "data/a.csv")
        wait_for_withdrawal(monitor)
        assert list_texts(monitor._corpus) == PUBLIC | {*PATHS, "Rent"} - {
            "Rent" if route == "revocation" else PATHS[0]
        }


@pytest.mark.parametrize("process_index", range(4))
def test_paused_or_killed_process_blocks_the_updates_until_it_is_replaced(process_index, monkeypatch):
    monkeypatch.setattr(access_thread, "POLL_INTERVAL_SECONDS", 0.02)
    with start_monitor() as monitor:
        process = monitor._sweeper._processes[process_index]
        Path(PATHS[0]).unlink()
        wait_for_withdrawal(monitor)
        # A pass that overlaps the scan reports the deletion again, and its barrier lasts until the trainer's next scan.
        wait_until(lambda: monitor.resolve_change() or not is_blocked())
        process._process.send_signal(signal.SIGSTOP)
        wait_until(is_blocked)
        process._process.kill()
        wait_until(lambda: monitor.resolve_change() or process not in monitor._sweeper._processes)
        wait_until(lambda: monitor.resolve_change() or not is_blocked())
        processes = monitor._sweeper._processes
    assert all(item._process.wait(20) for item in processes)


def test_small_collection_whose_checks_are_slow_is_treated_as_a_large_one(monkeypatch):
    monkeypatch.setattr(corpus_monitor, "MAXIMUM_SMALL_FILE_COUNT", 1000)
    monkeypatch.setattr(corpus_monitor, "MAXIMUM_CHECK_SECONDS", 0)
    with start_monitor() as monitor:
        wait_until(lambda: monitor._sweeper)
        Path(PATHS[0]).unlink()
        wait_for_withdrawal(monitor)


@pytest.mark.parametrize("maximum_file_count", [0, 1000])
def test_agent_gets_no_further_check_while_an_excluded_file_is_unread(maximum_file_count, monkeypatch):
    monkeypatch.setattr(corpus_monitor, "MAXIMUM_SMALL_FILE_COUNT", maximum_file_count)
    with start_monitor() as monitor:
        monitor.check_contracts()
        REQUEST_PATH.touch()
        wait_until(lambda: not REQUEST_PATH.exists())
        write_files("data/Litigation/b.txt")
        wait_until(REQUEST_PATH.exists)
        assert monitor.find_change() and REQUEST_PATH.exists()
        wait_until(lambda: monitor.check_contracts() or not REQUEST_PATH.exists())


def test_accesses_that_wait_overlap_and_keep_their_order():
    def access_file(index):
        if index < access_thread.SAMPLE_LENGTH:
            threading.Event().wait(0.002)
        else:
            barrier.wait(20)
        return index

    barrier = threading.Barrier(access_thread.ACCESS_THREAD_COUNT)
    indices = list(range(access_thread.SAMPLE_LENGTH + 3 * access_thread.ACCESS_THREAD_COUNT))
    assert map_accesses(access_file, indices) == indices
