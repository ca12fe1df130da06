"""A running trainer withdraws the files of an unmounted share, and reads them again when they return."""

import contextlib
import re
import sqlite3
from pathlib import Path

import pytest
from scan_arguments import create_arguments
from test_corpus import generate_text, list_texts
from test_exclusions import PUBLIC, enter_directory, write_files

from sparsemerge.agent.send_barrier import SendBarrier
from sparsemerge.commands.corpus_monitor import monitor_corpus
from sparsemerge.commands.scan import open_corpus
from sparsemerge.errors import ContractWithdrawnError

__all__ = ["enter_directory"]

PROBLEMS_PATH = Path("member/data-problems.log")
ORIGINAL = "data/Share/a.txt"


@contextlib.contextmanager
def unmount_share(name="Share"):
    """Leaves an empty mount point. The files keep their inodes."""
    Path("data", name).rename(f"unmounted {name}")
    Path("data", name).mkdir()
    yield
    Path(f"unmounted {name}").replace(Path("data", name))


@pytest.fixture
def arguments():
    write_files(ORIGINAL)
    return create_arguments(data=Path("data"), directory=Path("member"), exclude=[], scan_only=False)


def expect_restart(monitor):
    with pytest.raises(ContractWithdrawnError):
        monitor.check_contracts()


@pytest.mark.parametrize("has_other_scan", [False, True])
@pytest.mark.parametrize("is_new_run", [False, True])
def test_running_trainer_reports_its_missing_files_until_they_return(arguments, has_other_scan, is_new_run, caplog):
    barrier, outage = SendBarrier(arguments.directory), contextlib.ExitStack()
    with monitor_corpus(arguments, barrier, None) as monitor:
        outage.enter_context(unmount_share())
        expect_restart(monitor)
    assert ORIGINAL not in list_stored_texts()
    if has_other_scan:
        with open_corpus(arguments):
            pass
    for _ in range(2):
        caplog.clear()
        file_keys = None if is_new_run else monitor.file_keys
        with monitor_corpus(arguments, barrier, file_keys, monitor.used_file_keys) as monitor:
            assert re.fullmatch(r".*Share/a.txt.*missing.*when it returns\n", PROBLEMS_PATH.read_text())
            assert re.search("WARNING.*missing.*Share/a.txt.*when they return", caplog.text)
    with monitor_corpus(arguments, barrier, None):
        assert not PROBLEMS_PATH.read_text()
    outage.close()
    with monitor_corpus(arguments, barrier, None, monitor.used_file_keys) as monitor:
        assert list_texts(monitor._corpus) == PUBLIC | {ORIGINAL}
    assert not PROBLEMS_PATH.read_text()


def list_stored_texts():
    with contextlib.closing(sqlite3.connect("member/corpus.sqlite")) as database:
        return "\n".join(text for (text,) in database.execute("SELECT text FROM passages"))


def list_texts_after_absence(arguments, remove_file, restore_file):
    """Returns the texts of a running trainer that scans once without ORIGINAL and once with it."""
    barrier = SendBarrier(arguments.directory)
    with monitor_corpus(arguments, barrier, None) as monitor:
        remove_file()
        expect_restart(monitor)
    restore_file()
    with monitor_corpus(arguments, barrier, monitor.file_keys) as monitor:
        return list_texts(monitor._corpus)


def test_running_trainer_reads_its_missing_files_when_they_return(arguments):
    outage = contextlib.ExitStack()
    texts = list_texts_after_absence(arguments, lambda: outage.enter_context(unmount_share()), outage.close)
    assert texts == PUBLIC | {ORIGINAL}


def test_running_trainer_does_not_read_a_withdrawn_file_that_is_saved_at_its_old_path(arguments):
    write_files("data/Litigation/other.txt")
    arguments.exclude, path = ["Litigation"], Path(ORIGINAL)
    path.write_text(generate_text(0))
    texts = list_texts_after_absence(
        arguments, lambda: path.rename("data/Litigation/a.txt"), lambda: path.write_text(generate_text(0) + " Revised.")
    )
    assert texts == PUBLIC
    assert re.search("Share/a.txt.*has text of.*Litigation/a.txt", PROBLEMS_PATH.read_text())


def test_check_notices_a_file_that_returns_and_discards_nothing(arguments):
    barrier = SendBarrier(arguments.directory)
    with monitor_corpus(arguments, barrier, None) as monitor:
        Path(ORIGINAL).unlink()
        expect_restart(monitor)
    Path("member/discard-residual").unlink()
    with monitor_corpus(arguments, barrier, monitor.file_keys) as monitor:
        write_files(ORIGINAL, "data/new.txt")
        monitor.check_contracts()
        assert list_texts(monitor._corpus) == PUBLIC | {ORIGINAL}
    assert not Path("member/discard-residual").exists()


@pytest.mark.parametrize("pattern", ["Share", "a.txt"])
def test_excluded_file_does_not_return_to_a_running_trainer_that_loses_the_pattern(arguments, pattern):
    with open_corpus(arguments) as corpus:
        file_keys = corpus.list_file_keys()
        for patterns in ([pattern], []):
            corpus.scan_files(arguments.data, patterns, corpus.list_file_keys())
            assert list_texts(corpus) == PUBLIC
            assert not list(corpus.iterate_missing_paths(file_keys))


def test_file_that_is_missing_after_the_second_scan_is_withdrawn(arguments):
    with open_corpus(arguments) as corpus:
        corpus.scan_files(arguments.data, [], corpus.list_file_keys())
        with unmount_share():
            assert len(corpus.drop_files(arguments.data, [], set(corpus.iterate_file_checks()) - {0})) == 1
        assert list_texts(corpus) == PUBLIC
        assert any("a.txt" in message for message in corpus.list_problems())


def test_outage_causes_only_one_discard(arguments):
    barrier, outage = SendBarrier(arguments.directory), contextlib.ExitStack()
    with monitor_corpus(arguments, barrier, None) as monitor:
        outage.enter_context(unmount_share())
        expect_restart(monitor)
    Path("member/discard-residual").unlink()
    with monitor_corpus(arguments, barrier, monitor.file_keys, monitor.used_file_keys):
        outage.close()
    with monitor_corpus(arguments, barrier, None):
        assert not Path("member/discard-residual").exists()
