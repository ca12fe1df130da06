"""The heartbeat that tells the agent that the contracts are still monitored."""

import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from test_blocked_mount import is_blocked, mount, wait_until
from test_exclusions import enter_directory
from test_share_outages import ORIGINAL, arguments

from sparsemerge.agent import send_barrier
from sparsemerge.commands import corpus_monitor
from sparsemerge.commands.corpus_monitor import CorpusMonitor, monitor_corpus
from sparsemerge.privacy.withdrawal import DIGESTS_FILE_NAME

__all__ = ["arguments", "enter_directory", "mount"]

PAUSE_SECONDS = 3600


def get_heartbeat_time():
    return Path("member", DIGESTS_FILE_NAME).stat().st_mtime


def test_heartbeat_continues_between_two_checks(arguments, monkeypatch):
    monkeypatch.setattr(corpus_monitor, "MINIMUM_PAUSE_SECONDS", PAUSE_SECONDS)
    with monitor_corpus(arguments, send_barrier.SendBarrier(arguments.directory), None):
        start_time = get_heartbeat_time()
        wait_until(lambda: get_heartbeat_time() > start_time + 2)


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_heartbeat_returns_after_a_pause_only_if_a_new_check_finds_no_change(arguments, monkeypatch, is_withdrawn):
    def pause_at_end_of_check(monitor, corpus):
        is_changed = find_change(monitor, corpus)
        clock.time = lambda: time.time() + PAUSE_SECONDS
        if is_withdrawn:
            Path(ORIGINAL).unlink(missing_ok=True)
        return is_changed

    def has_heartbeat_returned():
        return get_heartbeat_time() > time.time() + PAUSE_SECONDS / 2

    clock, find_change = SimpleNamespace(time=time.time), CorpusMonitor._find_change
    monkeypatch.setattr(send_barrier, "time", clock)
    monkeypatch.setattr(CorpusMonitor, "_find_change", pause_at_end_of_check)
    with monitor_corpus(arguments, send_barrier.SendBarrier(arguments.directory), None):
        wait_until(lambda: has_heartbeat_returned() or Path("member/scan-pending").exists())
        assert has_heartbeat_returned() != is_withdrawn


def test_check_that_a_second_pause_interrupts_does_not_restore_the_heartbeat(arguments, monkeypatch):
    def pause_at_end_of_check(monitor, corpus):
        is_changed = find_change(monitor, corpus)
        clock.pause_count += 1
        if clock.pause_count == 2:
            Path(ORIGINAL).unlink()
        return is_changed

    clock = SimpleNamespace(pause_count=0, time=lambda: time.time() + clock.pause_count * PAUSE_SECONDS)
    find_change = CorpusMonitor._find_change
    monkeypatch.setattr(send_barrier, "time", clock)
    monkeypatch.setattr(CorpusMonitor, "_find_change", pause_at_end_of_check)
    with monitor_corpus(arguments, send_barrier.SendBarrier(arguments.directory), None):
        wait_until(Path("member/scan-pending").exists)
        assert get_heartbeat_time() < time.time() + PAUSE_SECONDS / 2


def test_heartbeat_continues_during_the_barrier_of_a_blocked_check(arguments, mount):
    with monitor_corpus(arguments, send_barrier.SendBarrier(arguments.directory), None):
        mount.is_responsive.clear()
        wait_until(is_blocked)
        start_time = get_heartbeat_time()
        try:
            wait_until(lambda: get_heartbeat_time() > start_time + 2)
            assert is_blocked()
        finally:
            mount.is_responsive.set()
