"""In a large collection, neither a submission nor an edit accesses all files, and each withdrawal is still noticed."""

import contextlib
import os
import random
import shutil
import signal
import struct
import threading
from pathlib import Path
from unittest import mock

import pytest
from scan_arguments import create_arguments
from test_blocked_mount import is_blocked, wait_until
from test_corpus import list_texts
from test_excluded_text import SECRET, generate_secret, write_records, write_text
from test_exclusions import EXCLUSIONS_PATH, PUBLIC, create_link, enter_directory, scan_texts, write_files
from test_tables import run_review

from sparsemerge.agent.send_barrier import CHECK_REQUEST_FILE_NAME, SendBarrier
from sparsemerge.commands import corpus_monitor
from sparsemerge.commands.corpus_sweeper import CorpusSweeper
from sparsemerge.documents import access_thread, storage
from sparsemerge.documents.access_thread import map_accesses
from sparsemerge.documents.change_finder import Findings
from sparsemerge.documents.corpus import Corpus
from sparsemerge.documents.passage_log import PassageLog, TrainingCorpus
from sparsemerge.documents.selection import Selection
from sparsemerge.errors import ContractWithdrawnError, SparsemergeError
from sparsemerge.run_directory import create_run_directory
from sparsemerge.training import contract_training, private_corpus_training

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a pass beside training checks the older files")
def test_submission_checks_each_file_whose_training_can_be_in_the_residual(monkeypatch):
    monkeypatch.setattr(CorpusSweeper, "_repeat_sweep", lambda *arguments: None)  # No pass has reached the file yet.
    monkeypatch.setattr("sparsemerge.documents.passage_log.MAXIMUM_RECENT_COUNT", 1)
    with start_monitor() as monitor:
        path = next(text for text in read_passages(is_held_out=False) if text in PATHS)
        if monitor.find_change():
            pytest.fail("find_change reports a change before the edit")
        Path(path).write_text("edited")
        assert monitor.find_change()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the training thread scans behind a barrier")
def test_updates_can_leave_during_a_scan_that_withdraws_nothing(monkeypatch):
    def record_barrier(*arguments):
        blocked_flags.append(is_blocked())
        return scan_files(*arguments)

    blocked_flags, scan_files = [], Corpus.scan_files
    with start_monitor() as monitor:
        monkeypatch.setattr(Corpus, "scan_files", record_barrier)
        Path(next(text for text in read_passages() if text in PATHS)).touch()
        monitor.check_contracts()
    assert not any(blocked_flags)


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


@pytest.mark.parametrize("change", ["deletion", "save", "deletion of a directory", "move of a directory"])
def test_change_in_a_large_directory_is_noticed_without_a_pass_over_all_files(change, monkeypatch):
    def repeat_directory_sweep(sweeper, process, name, run_step):
        def record_step(process):
            findings = run_step(process)
            has_pass.set()
            return findings

        if name == "large directories":
            repeat_sweep(sweeper, process, name, record_step)

    repeat_sweep, has_pass = CorpusSweeper._repeat_sweep, threading.Event()
    monkeypatch.setattr(CorpusSweeper, "_repeat_sweep", repeat_directory_sweep)
    # These names sort around those below data/Share/1.
    write_files(*(paths := ["data/Share/1.txt", "data/Share/1/b.txt", "data/Share/1/c/a.txt", "data/Share/10.txt"]))
    with start_monitor() as monitor:
        wait_until(has_pass.is_set)
        if change == "deletion":
            Path(paths[3]).unlink()
        elif change == "save":
            write_text(paths[3], "edited")
        else:
            Path("data/Share/1").rename("moved" if change.startswith("deletion") else "data/moved")
        wait_for_withdrawal(monitor)
        withdrawn_texts = {PATHS[1], *paths[1:3]} if "directory" in change else {paths[3]}
        assert list_texts(monitor._corpus) - {"edited"} == PUBLIC | {*PATHS, *paths} - withdrawn_texts


def test_new_pattern_scans_only_the_files_that_it_covers_and_those_that_have_changed(monkeypatch):
    def record_scan(corpus, roots, lines, file_keys, paths=None):
        scanned_paths.append(paths and {os.path.relpath(os.fsdecode(path)) for path in paths})
        return scan_files(corpus, roots, lines, file_keys, paths)

    monkeypatch.setattr(CorpusSweeper, "_repeat_sweep", lambda *arguments: None)
    scanned_paths, scan_files = [], Corpus.scan_files
    with start_monitor() as monitor:
        monkeypatch.setattr(Corpus, "scan_files", record_scan)
        Path(PATHS[1]).unlink()
        EXCLUSIONS_PATH.write_text("Litigation\nShare/0\n")
        wait_for_withdrawal(monitor)
        assert list_texts(monitor._corpus) == PUBLIC | set(PATHS[2:])
        assert not monitor.find_change() and not is_blocked()
    assert scanned_paths == [{"data/Litigation", "data/Share/0", *PATHS[:2]}]


@pytest.mark.parametrize("returns_during_scan", [False, True])
@pytest.mark.parametrize("cause", ["deletion", "pattern", "complete scan"])
def test_missing_file_that_returns_around_a_scan_with_another_cause_is_read(cause, returns_during_scan, monkeypatch):
    def scan_changes(findings):
        monitor._sweeper.take_findings.return_value = findings
        with pytest.raises(ContractWithdrawnError):
            monitor._scan_again()
        monitor.end_scan()

    def scan_and_return_file(*arguments):
        scan_files(*arguments)
        Path("moved.txt").rename(returned_path)

    monkeypatch.setattr(corpus_monitor.CorpusMonitor, "_wait_for_change", lambda monitor: monitor._stop_request.wait())
    monkeypatch.setattr(corpus_monitor, "CorpusSweeper", create_idle_sweeper)
    (returned_path, withdrawn_path), scan_files = (Path(path).absolute() for path in PATHS[:2]), Corpus.scan_files
    with start_monitor() as monitor:
        returned_path.rename("moved.txt")
        scan_changes(Findings({bytes(returned_path)}))
        if returns_during_scan:
            monkeypatch.setattr(Corpus, "scan_files", scan_and_return_file)
        else:
            Path("moved.txt").rename(returned_path)
        if cause == "pattern":
            EXCLUSIONS_PATH.write_text("Litigation\nShare/1\n")
            scan_changes(Findings())
        else:
            withdrawn_path.unlink()
            scan_changes(Findings({bytes(withdrawn_path)}, needs_scan=cause == "complete scan"))
        assert (str(returned_path) in monitor._sweeper.missing_paths) == returns_during_scan
        assert list_texts(monitor._corpus) == PUBLIC | {*PATHS[2:], *PATHS[:1] * (not returns_during_scan)}


@pytest.mark.parametrize("seed", range(12))
def test_new_patterns_withhold_in_a_running_trainer_what_a_complete_scan_does(seed, monkeypatch):
    def choose_path(suffix):
        directory = Path("data", *generator.choices(["A", "B", "C"], k=generator.randrange(3)))
        directory.mkdir(parents=True, exist_ok=True)
        return directory / f"{generator.choice('xyz')}{generator.randrange(10**6)}{suffix}"

    monkeypatch.setattr("sparsemerge.documents.parallel_reading.count_cores", lambda: 1)
    monkeypatch.setattr(corpus_monitor.CorpusMonitor, "_wait_for_change", lambda monitor: monitor._stop_request.wait())
    monkeypatch.setattr(corpus_monitor, "CorpusSweeper", create_idle_sweeper)
    generator, texts = random.Random(seed), [generate_secret(index, 60) for index in range(30)]
    for path in (paths := [choose_path(".txt") for _ in range(30)]):
        write_text(path, generator.choice(texts) + generator.choice(["", " amended"]))
    records = [{"text": generator.choice(texts), "client": client} for client in ("Acme", "Bolt")]
    write_records(choose_path(".jsonl"), records)
    for _ in range(3):
        if seed % 4 == 1:
            choose_path(".md").hardlink_to(generator.choice(paths))
        elif seed % 4 == 2:
            choose_path(".txt").symlink_to(generator.choice(paths).absolute())
        elif seed % 4 == 3:
            choose_path("").symlink_to(generator.choice(paths).parent.absolute())
    candidates = [path.parent.relative_to("data").as_posix() for path in paths if path.parent.name != "data"]
    patterns = [generator.choice(candidates), "client=Acme", generator.choice(paths).name[:2] + "*.txt"]
    generator.shuffle(patterns)
    with start_monitor() as monitor:
        shutil.copytree("member", "other")
        for pattern in patterns:
            for path in (EXCLUSIONS_PATH, Path("other/exclusions.txt")):
                path.write_text(f"{path.read_text()}{pattern}\n")
            with contextlib.suppress(ContractWithdrawnError):
                monitor.check_contracts()
            assert list_texts(monitor._corpus) == scan_texts(directory="other")
            with contextlib.closing(Corpus(Path("other/corpus.sqlite"))) as corpus:
                assert sorted(monitor._corpus.list_used_paths()) == sorted(corpus.list_used_paths())
            monitor.close()
            monitor.end_scan()


def create_idle_sweeper(*arguments):
    """Starts no process, and finds nothing."""
    return mock.Mock(**{"find_change.return_value": False, "take_findings.return_value": Findings()})


def test_walk_with_an_exclusion_takes_the_status_of_the_files_of_several_directories_in_parallel(monkeypatch):
    def get_slow_status(path):
        if os.fsdecode(path).endswith("a.txt"):
            threads.add(threading.current_thread())
            threading.Event().wait(0.002)
        return get_status(path)

    threads, get_status = set(), storage.get_status
    monkeypatch.setattr(storage, "get_status", get_slow_status)
    selection = Selection(Path("data"), ["Litigation"], Path("member"))
    assert sum(isinstance(item, Path) for item in selection.list_files()) == len(PATHS) + 1
    assert len(threads) > len(PATHS) // 4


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


@pytest.mark.parametrize("process_index", range(5))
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


def test_one_long_pass_causes_no_long_pause(monkeypatch):
    def run_step(process):
        clock.monotonic.return_value += next(durations)
        return Findings(is_complete=True)

    clock, durations = mock.Mock(**{"monotonic.return_value": 0}), iter([30, 2, 3, 600, 2])
    monkeypatch.setattr("sparsemerge.commands.corpus_sweeper.time", clock)
    sweeper = mock.Mock(_directory=Path("member"), _minimum_pause_seconds=1)
    sweeper._stop_request.wait.side_effect = [False] * 4 + [True]
    CorpusSweeper._repeat_sweep(sweeper, None, "contracts", run_step)
    assert [call.args[0] for call in sweeper._stop_request.wait.call_args_list] == [1, 2, 2, 3, 2]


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


def test_partial_scan_after_the_loss_of_the_key_keeps_the_fingerprints_of_all_files():
    for path in ("data/Acme/a.txt", "data/copy.txt"):
        write_text(path, SECRET)
    with contextlib.closing(Corpus(Path("member/corpus.sqlite"))) as corpus:
        corpus.scan_files(Path("data"))
        Path("member/covered-files.key").unlink()
        corpus.scan_files(Path("data"), paths={bytes(Path(PATHS[0]).absolute())})
        corpus.scan_files(Path("data"), ["Acme"], paths=corpus.record_new_patterns(Path("data"), ["Acme"]))
        assert list_texts(corpus) == PUBLIC | {*PATHS, "data/Litigation/a.txt"}


def test_private_member_does_not_evaluate_a_contract_whose_draft_it_trains_on_after_a_partial_scan(monkeypatch):
    monkeypatch.setattr(contract_training, "sample_examples", lambda corpus, encoder, keys, token_count: keys)
    for index in range(100):
        write_text(f"data/{index}.txt", generate_secret(index, 200))
    with contextlib.closing(Corpus(Path("member/corpus.sqlite"))) as corpus:
        corpus.scan_files(Path("data"))
        keys = contract_training.sample_held_out_examples(corpus, None, "text", 1000, is_private=True)
        key = max(keys, key=lambda key: len(corpus.get_record(key)["text"]))
        write_text(PATHS[0], f"{corpus.get_record(key)['text']} as amended")
        corpus.scan_files(Path("data"), paths={bytes(Path(PATHS[0]).absolute())})
        actual = contract_training.sample_held_out_examples(corpus, None, "text", 1000, is_private=True)
        assert set(actual) == set(keys) - {key}


def test_short_write_to_the_log_of_passages_does_not_block_later_checks():
    log = PassageLog(Path("member"))
    Path("member/read-passages").write_bytes(b"abc")
    with pytest.raises(struct.error):
        log.take_new_keys()
    assert log.take_new_keys() == []


@pytest.mark.parametrize("maximum_file_count", [0, 1000])
def test_pattern_that_matches_only_the_data_of_another_run_withholds_its_copies(maximum_file_count, monkeypatch):
    monkeypatch.setattr(corpus_monitor, "MAXIMUM_SMALL_FILE_COUNT", maximum_file_count)
    for path in ("data/Loans/a.txt", "data/Share/copy.txt"):
        write_text(path, SECRET)
    Path("member/member.toml").touch()
    scan_texts(scan_only=True)
    arguments = create_arguments(data=[Path("data/Share")], experiment="trial")
    with corpus_monitor.monitor_corpus(
        arguments, SendBarrier(create_run_directory(Path("member"), "trial")), None
    ) as monitor:
        EXCLUSIONS_PATH.write_text("Loans\n")
        wait_for_withdrawal(monitor)
        assert list_texts(monitor._corpus) == set(PATHS)
        EXCLUSIONS_PATH.write_text("Loans\nLoanz\n")
        with pytest.raises(SparsemergeError, match="'Loanz' matches nothing"):
            monitor.check_contracts()


def test_only_the_main_process_of_a_private_trainer_writes_the_corpus(monkeypatch):
    monkeypatch.setattr(private_corpus_training, "run_on_main", lambda function: [1, 2])
    write_records("data/a.jsonl", [{"contract": "K1", "text": "first"}])
    with contextlib.closing(Corpus(Path("member/corpus.sqlite"))) as corpus:
        corpus.scan_files(Path("data"))
        write_records("data/a.jsonl", [{"contract": "K1", "text": "second"}])
        corpus.scan_files(Path("data"), paths={bytes(Path("data/a.jsonl").absolute())})
        corpus.execute("PRAGMA query_only = ON")
        assert len(private_corpus_training._PrivacyUnits(corpus, "text", are_distinct=False)) == 2
