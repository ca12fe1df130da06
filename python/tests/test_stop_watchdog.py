"""A stop signal ends a command whose main thread is in a system call that only a fatal signal interrupts."""

import signal
import subprocess
import sys

import pytest
from test_blocked_mount import TIMEOUT_SECONDS

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="block_thread needs clone(2)")

COMMAND = """
import argparse, atexit, ctypes, os, pathlib, signal, threading, time
from sparsemerge.commands import scan, stop_watchdog
from sparsemerge.commands.entry_point import run_entry_point
from sparsemerge.documents import parallel_reading

CLONE_VFORK = 0x4000

def block_thread(*_):
    # As on NFS, the wait is killable and no signal is masked. It lasts until the child reads the end of stdin.
    libc, stack = ctypes.CDLL(None), ctypes.create_string_buffer(1 << 20)
    print("blocking", flush=True)
    libc.clone(libc.getchar, ctypes.byref(stack, 1 << 19), CLONE_VFORK | signal.SIGCHLD, None)

def run_blocked_scan():
    parallel_reading.read_file = block_thread
    data_path, directory = pathlib.Path("data"), pathlib.Path("member")
    data_path.mkdir()
    (data_path / "contracts.jsonl").write_text('{"text": "A contract."}')
    scan.add_scan_arguments(parser := argparse.ArgumentParser())
    scan.run_scan(parser.parse_args(["--data=data"], argparse.Namespace(directory=directory)))

def exceed_timeout():
    time.sleep(2 * stop_watchdog.TIMEOUT_POLL_COUNT * stop_watchdog.POLL_INTERVAL_SECONDS)
    print("complete")

def stop_command(clean_up):
    try:
        signal.raise_signal(signal.SIGTERM)
    finally:
        clean_up()

def signal_other_thread():
    # Any thread can receive a signal that was sent while the process was suspended.
    threading.Timer(1, signal.raise_signal, [signal.SIGTERM]).start()
    try:
        os.read(0, 1)
    finally:
        print("complete")

def signal_child():
    if not os.fork():
        try:
            signal.raise_signal(signal.SIGTERM)
        finally:
            os._exit(0)
    exceed_timeout()

stop_watchdog.POLL_INTERVAL_SECONDS = 0.03
signal.signal(signal.SIGINT, signal.default_int_handler)
"""


def start_command(directory, expression):
    command = [sys.executable, "-c", f"{COMMAND}\nrun_entry_point(lambda: {expression})"]
    pipe = subprocess.PIPE
    return subprocess.Popen(command, cwd=directory, stdin=pipe, stdout=pipe, stderr=pipe, text=True)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_stop_signal_ends_a_command_whose_scan_blocks(tmp_path, signal_number):
    with start_command(tmp_path, "run_blocked_scan()") as process:
        assert process.stdout.readline() == "blocking\n"
        with pytest.raises(subprocess.TimeoutExpired):  # The timeout does not apply before a signal.
            process.wait(3)
        process.send_signal(signal_number)
        assert process.wait(TIMEOUT_SECONDS) == 130
        assert "exiting without cleanup" in process.communicate()[1]


@pytest.mark.parametrize("cleanup", ["block_thread", "lambda: atexit.register(block_thread)"])
def test_blocked_cleanup_is_ended(tmp_path, cleanup):
    with start_command(tmp_path, f"stop_command({cleanup})") as process:
        assert process.stdout.readline() == "blocking\n"
        assert process.wait(TIMEOUT_SECONDS) == 130


@pytest.mark.parametrize(("expression", "exit_code"), [("stop_command(exceed_timeout)", 130), ("signal_child()", 0)])
def test_slow_cleanup_and_signal_of_a_child_cause_no_early_exit(tmp_path, expression, exit_code):
    with start_command(tmp_path, expression) as process:
        assert process.stdout.readline() == "complete\n"
        assert process.wait(TIMEOUT_SECONDS) == exit_code


def test_signal_that_another_thread_receives_causes_an_orderly_stop(tmp_path):
    with start_command(tmp_path, "signal_other_thread()") as process:
        assert process.stdout.readline() == "complete\n"
        assert process.wait(TIMEOUT_SECONDS) == 130
