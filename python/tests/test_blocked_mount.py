"""While a mount does not respond, nothing is sent, its path is logged, and a stop signal ends the trainer."""

import fcntl
import functools
import os
import signal
import threading
import time
from pathlib import Path

import pytest
from document_files import create_archive
from test_changes_during_scan import changes
from test_exclusions import create_link, enter_directory, scan_texts, write_files
from test_share_outages import ORIGINAL, arguments

from sparsemerge.agent.send_barrier import SendBarrier
from sparsemerge.commands import corpus_monitor
from sparsemerge.commands.corpus_monitor import monitor_corpus
from sparsemerge.documents import access_thread, parallel_reading, storage
from sparsemerge.errors import ContractWithdrawnError

__all__ = ["arguments", "changes", "enter_directory"]

TIMEOUT_SECONDS = 20
MOUNT_POINT = "data/Litigation/archive"


class SimulatedMount:
    """Blocks each access below `path` while `is_responsive` is clear. As on NFS, no signal handler runs meanwhile."""

    def __init__(self):
        self.path, self.timeout_seconds, self.has_timed_out = MOUNT_POINT, TIMEOUT_SECONDS, False
        self.is_responsive, self.on_block = threading.Event(), lambda: None
        self.is_responsive.set()

    def wrap_function(self, function):
        @functools.wraps(function)
        def access_path(path, **options):
            if not self.is_responsive.is_set() and self.path in str(path):
                previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
                self.on_block()
                self.has_timed_out |= not self.is_responsive.wait(self.timeout_seconds)
                signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
            return function(path, **options)

        return access_path

    def block_and_interrupt(self):
        """Sends the main thread a stop signal at the first access that blocks."""

        def send_signal():
            self.on_block = lambda: None
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

        self.on_block = send_signal
        self.is_responsive.clear()


@pytest.fixture
def mount(arguments, monkeypatch):
    write_files(f"{MOUNT_POINT}/claim.txt")
    arguments.exclude, mount = ["Litigation"], SimulatedMount()
    for name in ("lstat", "scandir"):
        monkeypatch.setattr(os, name, mount.wrap_function(getattr(os, name)))
    monkeypatch.setattr(access_thread, "POLL_INTERVAL_SECONDS", 0.02)
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    yield mount
    mount.is_responsive.set()
    signal.signal(signal.SIGUSR1, previous_handler)


def is_blocked():
    with Path("member/hold.lock").open() as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"the condition was false for {TIMEOUT_SECONDS} s"
        time.sleep(0.001)


@pytest.mark.parametrize("path", [MOUNT_POINT, ORIGINAL])
def test_blocked_check_blocks_updates_and_names_the_path(arguments, mount, path, caplog):
    with monitor_corpus(arguments, SendBarrier(arguments.directory), None) as monitor:
        Path("member/discard-residual").unlink()
        mount.path = path
        mount.is_responsive.clear()
        wait_until(is_blocked)
        wait_until(lambda: f"{path}, whose file system does not respond" in caplog.text)
        mount.is_responsive.set()
        wait_until(lambda: not is_blocked())
        monitor.check_contracts()
    assert not Path("member/discard-residual").exists()


@pytest.mark.parametrize(
    "withdraw_file", [Path(ORIGINAL).unlink, lambda: create_link("data/Litigation/link", "../Share")]
)
def test_barrier_does_not_end_after_a_withdrawal_during_a_blocked_check(arguments, mount, withdraw_file):
    with monitor_corpus(arguments, SendBarrier(arguments.directory), None) as monitor:
        mount.is_responsive.clear()
        wait_until(is_blocked)
        withdraw_file()
        mount.is_responsive.set()
        wait_until(lambda: Path("member/scan-pending").exists() or not is_blocked())
        assert is_blocked()
        with pytest.raises(ContractWithdrawnError):
            monitor.check_contracts()


def test_blocked_check_does_not_lengthen_the_next_pause(arguments, mount, monkeypatch):
    with monitor_corpus(arguments, SendBarrier(arguments.directory), None):
        mount.is_responsive.clear()
        wait_until(is_blocked)
        get_time = time.monotonic
        monkeypatch.setattr(corpus_monitor.time, "monotonic", lambda: get_time() + 3600)
        mount.is_responsive.set()
        wait_until(lambda: not is_blocked())
        Path(ORIGINAL).unlink()
        wait_until(Path("member/scan-pending").exists)


def test_barrier_ends_although_each_check_blocks(arguments, mount):
    with monitor_corpus(arguments, SendBarrier(arguments.directory), None):
        mount.timeout_seconds = 1
        mount.is_responsive.clear()
        wait_until(is_blocked)
        wait_until(lambda: not is_blocked())


def test_check_is_not_repeated_if_the_previous_one_blocked_too(arguments, mount, monkeypatch):
    def block_access(corpus):
        checked_corpora.append(corpus)
        access_thread.record_access(MOUNT_POINT)
        time.sleep(0.1)
        wait_until(lambda: threading.current_thread().was_blocked)

    with monitor_corpus(arguments, SendBarrier(arguments.directory), None) as monitor:
        monitor.close()
        monkeypatch.setattr(monitor, "_find_change", block_access)
        for expected_count in (2, 1):
            checked_corpora = []
            monitor.check_contracts()
            assert len(checked_corpora) == expected_count


def test_stop_signal_ends_a_blocked_check_of_the_main_thread(arguments, mount):
    with pytest.raises(KeyboardInterrupt), monitor_corpus(arguments, SendBarrier(arguments.directory), None) as monitor:
        monitor.close()
        mount.block_and_interrupt()
        monitor.check_contracts()
    assert not mount.has_timed_out


@pytest.mark.parametrize("start", ["new flag", "new line", "scan", "monitor"])
def test_stop_signal_ends_a_blocked_start(arguments, mount, start):
    if start == "new line":
        Path("member/exclusions.txt").write_text("claim.txt\n")
    elif start != "new flag":
        scan_texts("claim.txt", "Litigation")
    mount.block_and_interrupt()
    with pytest.raises(KeyboardInterrupt):
        if start == "monitor":
            with monitor_corpus(arguments, SendBarrier(arguments.directory), None):
                pass
        else:
            scan_texts("claim.txt")
    assert not mount.has_timed_out


def test_stop_signal_ends_a_scan_that_blocks_while_it_lists(mount, changes):
    mount.path = ORIGINAL
    changes.append(mount.block_and_interrupt)
    with pytest.raises(KeyboardInterrupt):
        scan_texts("Litigation")
    assert not mount.has_timed_out


@pytest.mark.parametrize("path", ["data", ORIGINAL, "data/records.jsonl", "data/large.zip"])
def test_blocked_scan_names_the_path(mount, path, monkeypatch, caplog):
    def restore_mount():
        wait_until(lambda: f"{path}, whose file system does not respond" in caplog.text)
        mount.is_responsive.set()

    Path("data/records.jsonl").write_text('{"text": "Rent"}')
    Path("data/large.zip").write_bytes(create_archive({"a.txt": "Rent " * parallel_reading.MAXIMUM_JOB_ARCHIVE_BYTES}))
    mount.path, mount.on_block = path, threading.Thread(target=restore_mount).start
    if path not in ("data", ORIGINAL):  # Only its read blocks.
        monkeypatch.setattr(os, "lstat", os.lstat.__wrapped__)
        monkeypatch.setattr(storage, "open_file", mount.wrap_function(storage.open_file))
    mount.is_responsive.clear()
    scan_texts()
    assert mount.is_responsive.is_set() and not mount.has_timed_out
