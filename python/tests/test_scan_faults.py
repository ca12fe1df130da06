"""A stop signal always ends a command, and no reader process blocks a scan."""

import multiprocessing.connection
import os
import signal
import subprocess
import sys

import pytest
from consortium import TIMEOUT_SECONDS

from sparsemerge.documents import parallel_reading
from sparsemerge.documents.contracts import EXTRACTORS
from sparsemerge.documents.extraction import Extraction

STOPPED_COMMAND = """
import os, signal, threading, time, weakref
from sparsemerge.commands.entry_point import INTERRUPT_INTERVAL_SECONDS, run_entry_point

def send_signal():
    signal.raise_signal(signal.{signal_name})

def run_command():
    try:
        {statement}
        threading.Event().wait()
    finally:
        time.sleep(10 * INTERRUPT_INTERVAL_SECONDS)
        print("cleanup is complete")

signal.signal(signal.SIGINT, signal.default_int_handler)
run_entry_point(run_command)
"""


@pytest.mark.parametrize(
    ("signal_name", "statement"),
    [
        ("SIGTERM", "os.register_at_fork(after_in_parent=send_signal); os.fork() or os._exit(0)"),
        ("SIGINT", "weakref.finalize(set(), send_signal)"),
    ],
)
def test_discarded_stop_signal_is_repeated(signal_name, statement):
    script = STOPPED_COMMAND.format(signal_name=signal_name, statement=statement)
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert (result.returncode, result.stdout) == (130, "cleanup is complete\n")


def test_repeated_stop_signal_does_not_interrupt_the_cleanup_of_a_generator():
    generator = """
def generate_items():
    try:
        yield
    finally:
        time.sleep(10 * INTERRUPT_INTERVAL_SECONDS)
        print("generator is closed")
"""
    script = generator + STOPPED_COMMAND.format(
        signal_name="SIGTERM", statement="for _ in generate_items(): send_signal()"
    )
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert (result.returncode, result.stdout) == (130, "generator is closed\ncleanup is complete\n")


def read_names(directory, names):
    """Returns the text, or the detail of the problem, of each file."""
    for name in names:
        (directory / name).write_text(name)
    files = parallel_reading.read_files([directory / name for name in names], lambda contract: contract.text)
    return [getattr(result, "detail", result) for _, results in files for result in results]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_reader_that_is_killed_or_suspended_during_its_reply_is_replaced(tmp_path, monkeypatch, signal_number):
    def send_partial_message(connection, content):
        os.write(connection.fileno(), len(content).to_bytes(4) + content[:1])
        os.kill(os.getpid(), signal_number)

    def extract_text(content, path):
        if not (marker := tmp_path / "killed").exists():
            marker.touch()
            multiprocessing.connection.Connection._send_bytes = send_partial_message
        return Extraction(content.decode())

    monkeypatch.setitem(EXTRACTORS, ".pdf", extract_text)
    if signal_number == signal.SIGSTOP:
        monkeypatch.setattr(parallel_reading, "REPLY_TIMEOUT_SECONDS", 1, raising=False)
    assert read_names(tmp_path, ["a.txt", "b.pdf", "c.txt"]) == ["a.txt", "b.pdf", "c.txt"]


def test_readers_that_are_killed_while_idle_are_replaced(tmp_path, monkeypatch):
    monkeypatch.setattr(parallel_reading, "count_cores", lambda: 3)
    monkeypatch.setattr(parallel_reading, "FILES_PER_PROCESS", 1)
    names = ["a.txt", "b.txt", "c.txt", "d.jsonl", "e.jsonl", "f.jsonl", "g.txt"]
    for name in names:
        (tmp_path / name).write_text('{"text": "Rent"}')
    other_processes, results = set(multiprocessing.active_children()), []
    for path, items in parallel_reading.read_files([tmp_path / name for name in names], lambda _: "read"):
        results.extend(items)
        if path.name == "d.jsonl":
            readers = set(multiprocessing.active_children()) - other_processes
            assert len(readers) == 3
            for reader in readers:
                reader.kill()
                reader.join()
    assert results == ["read"] * len(names)


def test_blocked_reader_has_a_timeout(tmp_path, monkeypatch):
    monkeypatch.setitem(EXTRACTORS, ".pdf", lambda content, path: os.kill(os.getpid(), signal.SIGSTOP))
    monkeypatch.setattr(parallel_reading, "FILE_TIMEOUT_SECONDS", 1)
    assert read_names(tmp_path, ["a.pdf"]) == ["reading it took more than 1 s; split it"]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_failure_in_a_request_with_several_files_affects_only_its_file(tmp_path, monkeypatch, signal_number):
    monkeypatch.setitem(EXTRACTORS, ".pdf", lambda content, path: os.kill(os.getpid(), signal_number))
    monkeypatch.setattr(parallel_reading, "count_cores", lambda: 1)
    monkeypatch.setattr(parallel_reading, "FILE_TIMEOUT_SECONDS", 3)
    names = [f"{index}.{'pdf' if index == 30 else 'txt'}" for index in range(60)]
    results = read_names(tmp_path, names)
    assert results.pop(30).startswith("its parser crashed" if signal_number == signal.SIGKILL else "reading it took")
    assert results == names[:30] + names[31:]


def test_results_keep_their_order_when_the_buffer_is_full(tmp_path, monkeypatch):
    monkeypatch.setattr(parallel_reading, "MAXIMUM_BUFFERED_BYTES", 1)
    names = [f"{index}.txt" for index in range(200)]
    assert read_names(tmp_path, names) == names


def test_full_disk_error_names_the_next_step():
    program = (
        "import errno, unittest.mock\n"
        "from sparsemerge.commands.entry_point import run_entry_point\n"
        "run_entry_point(unittest.mock.Mock(side_effect=OSError(errno.ENOSPC, 'No space left on device')))"
    )
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, check=False)
    assert result.returncode == 1
    assert "No space left on device; free space on the disk of the member directory" in result.stderr
