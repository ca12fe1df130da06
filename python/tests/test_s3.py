"""Objects of S3 are read, excluded, reviewed and withdrawn as files are."""

import contextlib
import json
import logging
from pathlib import Path
from unittest import mock

import pytest
from s3_server import start_s3_server
from scan_arguments import create_arguments
from test_blocked_mount import is_blocked, wait_until
from test_containers import create_archive
from test_corpus import list_texts
from test_excluded_text import PROBLEMS_PATH, SECRET, write_text
from test_exclusions import EXCLUSIONS_PATH, PUBLIC, enter_directory, scan_texts
from test_large_collections import create_idle_sweeper, read_passages
from test_tables import format_parquet, run_review

from sparsemerge.agent.send_barrier import SendBarrier
from sparsemerge.commands import corpus_monitor
from sparsemerge.commands.corpus_sweeper import CorpusSweeper
from sparsemerge.commands.scan import run_scan
from sparsemerge.documents import access_thread, storage
from sparsemerge.documents.corpus import Corpus
from sparsemerge.errors import ContractWithdrawnError, SparsemergeError

__all__ = ["enter_directory"]

URL = "s3://bucket/contracts"
ROOT = storage.parse_location(URL)


@pytest.fixture(name="server", autouse=True)
def start_server(tmp_path, monkeypatch):
    with start_s3_server(tmp_path) as server:
        for name, value in server.environment.items():
            monkeypatch.setenv(name, value)
        monkeypatch.setattr(storage, "_listings", {})
        storage._create_file_system.cache_clear()
        server.objects |= {
            "contracts/Leases/": b"",
            "contracts/Leases/Müller 1.txt": b"Rent",
            "contracts/b.txt": b"Term",
        }
        server.objects |= {"contracts/.old/a.txt": b"deleted", "contracts-other/a.txt": b"other"}
        yield server
        storage._create_file_system.cache_clear()


def test_objects_are_read_with_local_files_and_without_excluded_text(server, capfd):
    server.objects |= {"contracts/Litigation/a.txt": SECRET.encode(), "contracts/copy.md": SECRET[100:].encode()}
    write_text("data/copy.txt", SECRET)
    run_scan(create_arguments(data=[ROOT], print_text=True, exclude=[f"{URL}/Litigation"]))
    assert list(map(json.loads, capfd.readouterr().out.splitlines())) == [
        {"path": f"{URL}/b.txt", "text": "Term"},
        {"path": f"{URL}/Leases/Müller 1.txt", "text": "Rent"},
    ]
    assert scan_texts("Litigation", data=[ROOT, "data"]) == PUBLIC | {"Rent", "Term"}
    assert f"'{URL}/copy.md' is excluded: it has text of '{URL}/Litigation/a.txt'" in PROBLEMS_PATH.read_text()
    server.denied_keys |= server.objects.keys()  # An unchanged object is not fetched again.
    assert scan_texts(data=[ROOT, "data"]) == PUBLIC | {"Rent", "Term"}


def test_table_and_archive_are_read_once_they_are_named_or_approved(server):
    server.objects["contracts/a.parquet"] = format_parquet([{"text": "Fee"}])
    server.objects["contracts/a.zip"] = create_archive({"a.txt": "Notice"})
    assert scan_texts(data=ROOT / "a.parquet") == {"Fee"}
    assert scan_texts(data=ROOT) == {"Rent", "Term"}
    run_review("approve", f"{URL}/a.*", f"--data={URL}")
    assert scan_texts(data=ROOT) == {"Rent", "Term", "Fee", "Notice"}


def test_key_that_is_no_path_is_reported(server):
    server.objects["contracts//b.txt"] = b"Fee"
    assert scan_texts(data=ROOT) == {"Rent", "Term"}
    assert f"its key, {URL}//b.txt, has //" in PROBLEMS_PATH.read_text()


def test_denied_access_and_missing_prefix_are_named(server):
    with pytest.raises(SparsemergeError, match=f"{URL}/absent does not exist"):
        scan_texts(data=ROOT / "absent")
    server.denied_keys.add("contracts/b.txt")
    assert scan_texts(data=ROOT) == {"Rent"}
    with pytest.raises(SparsemergeError, match=f"excluded paths cannot be read.*{URL}/b.txt"):
        scan_texts("b.txt", data=ROOT)
    server.is_denied = True
    with pytest.raises(SparsemergeError, match=f"cannot list {URL}/Leases: .*Denied"):
        scan_texts(data=ROOT / "Leases")


@pytest.mark.parametrize("change", ["deletion", "replacement", "exclusion"])
def test_running_trainer_withdraws_an_object(server, change):
    server.objects["contracts/Litigation/a.txt"] = b"Claim"
    arguments = create_arguments(data=[ROOT], exclude=["Litigation"])
    with corpus_monitor.monitor_corpus(arguments, SendBarrier(Path("member")), None) as monitor:
        monitor.check_contracts()
        if change == "deletion":
            del server.objects["contracts/b.txt"]
        else:
            server.objects |= (
                {"contracts/b.txt": b"Rent"} if change == "replacement" else {"contracts/Litigation/b.txt": b"Term"}
            )
        with pytest.raises(ContractWithdrawnError):
            monitor.check_contracts()
        assert list_texts(monitor._corpus) == {"Rent"}


@pytest.mark.parametrize("change", ["deletion", "replacement"])
def test_large_collection_withdraws_an_object_without_a_listing_of_its_prefix(server, change, monkeypatch):
    monkeypatch.setattr(corpus_monitor, "MAXIMUM_SMALL_FILE_COUNT", 0)
    monkeypatch.setattr(corpus_monitor, "MINIMUM_REMOTE_PAUSE_SECONDS", 3600)
    monkeypatch.setattr(CorpusSweeper, "_repeat_sweep", lambda *arguments: None)
    server.objects["contracts/b.txt.txt"] = b"Fee"
    with corpus_monitor.monitor_corpus(create_arguments(data=[ROOT]), SendBarrier(Path("member")), None) as monitor:
        monitor.close()
        server.listed_prefixes.clear()
        read_passages()
        monitor.check_contracts()
        read_passages()
        del server.objects["contracts/b.txt"]
        server.objects |= {"contracts/b.txt": b"Notice"} if change == "replacement" else {}
        with pytest.raises(ContractWithdrawnError):
            monitor.check_contracts()
        assert list_texts(monitor._corpus) == {"Rent", "Fee", *["Notice"] * (change == "replacement")}
    assert all(prefix.endswith(".txt") for prefix in server.listed_prefixes)


@pytest.mark.parametrize("is_prefix", [False, True])
def test_new_pattern_sends_no_request_for_each_excluded_object(server, is_prefix, monkeypatch):
    monkeypatch.setattr(corpus_monitor, "MAXIMUM_SMALL_FILE_COUNT", 0)
    monkeypatch.setattr("sparsemerge.documents.corpus.MAXIMUM_OBJECT_REQUEST_COUNT", 5)
    monkeypatch.setattr(corpus_monitor.CorpusMonitor, "_wait_for_change", lambda monitor: monitor._stop_request.wait())
    monkeypatch.setattr(corpus_monitor, "CorpusSweeper", create_idle_sweeper)
    server.objects |= {f"contracts/draft-{index}.txt": f"Draft {index}".encode() for index in range(3)}
    count = 6 if is_prefix else 1
    server.objects |= {f"contracts/Litigation/{index}.txt": f"{SECRET} {index}".encode() for index in range(count)}
    server.objects["contracts/copy.txt"] = SECRET.encode()
    arguments = create_arguments(data=[ROOT], exclude=["draft-*"])
    with corpus_monitor.monitor_corpus(arguments, SendBarrier(Path("member")), None) as monitor:
        server.listed_prefixes.clear()
        EXCLUSIONS_PATH.write_text(f"draft-*\n{'Litigation' if is_prefix else 'Litigation/0.txt'}\n")
        with pytest.raises(ContractWithdrawnError):
            monitor.check_contracts()
        assert list_texts(monitor._corpus) == {"Rent", "Term"}
    assert set(server.listed_prefixes) - {"contracts/"} == (set() if is_prefix else {"contracts/Litigation/0.txt"})


def test_large_collection_reads_a_new_excluded_object(server, monkeypatch):
    monkeypatch.setattr(corpus_monitor, "MAXIMUM_SMALL_FILE_COUNT", 0)
    monkeypatch.setattr(corpus_monitor, "MINIMUM_REMOTE_PAUSE_SECONDS", 0.05)
    server.objects |= {"contracts/Litigation/a.txt": b"Claim", "contracts/c.txt": SECRET.encode()}
    arguments = create_arguments(data=[ROOT], exclude=["Litigation"])
    with corpus_monitor.monitor_corpus(arguments, SendBarrier(Path("member")), None) as monitor:
        server.objects["contracts/Litigation/copy.txt"] = SECRET.encode()
        with pytest.raises(ContractWithdrawnError):
            wait_until(monitor.check_contracts)
        assert list_texts(monitor._corpus) == {"Rent", "Term"}


@pytest.mark.parametrize("is_silent", [False, True])
def test_outage_blocks_the_updates_and_withdraws_nothing(server, is_silent, monkeypatch, caplog):
    caplog.set_level(logging.WARNING)
    monkeypatch.setattr(storage, "RETRY_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(access_thread, "POLL_INTERVAL_SECONDS", 0.02)
    monkeypatch.setattr(corpus_monitor, "MINIMUM_REMOTE_PAUSE_SECONDS", 0.05)
    with corpus_monitor.monitor_corpus(create_arguments(data=[ROOT]), SendBarrier(Path("member")), None) as monitor:
        Path("member/discard-residual").unlink()
        server.is_responsive.clear() if is_silent else setattr(server, "is_denied", True)
        try:
            wait_until(lambda: f"waiting for {URL}" in caplog.text)
            assert is_blocked()
        finally:
            server.is_denied = False
            server.is_responsive.set()
        wait_until(lambda: not is_blocked())
        monitor.check_contracts()
    assert not Path("member/discard-residual").exists()


@pytest.mark.parametrize("block_bytes", [100, 1 << 20], ids=["several requests", "one request"])
@pytest.mark.parametrize("name", ["a.txt", "a.zip", "a.parquet"])
@pytest.mark.parametrize("failure", ["refusal", "timeout"])
def test_failed_download_of_an_excluded_object_stops_the_scan(server, name, block_bytes, failure, monkeypatch):
    def raise_timeout(*arguments, **options):
        raise TimeoutError

    monkeypatch.setattr(storage, "BLOCK_BYTES", block_bytes)
    contents = {"a.zip": create_archive({"a.txt": SECRET}), "a.parquet": format_parquet([{"text": SECRET}])}
    server.objects[key := f"contracts/Litigation/{name}"] = contents.get(name, SECRET.encode())
    write_text("data/copy.txt", SECRET)
    with monkeypatch.context() as context, pytest.raises(SparsemergeError, match="excluded paths cannot be read"):
        if failure == "refusal":
            context.setattr(server, "failing_keys", {key})
        else:
            for method in ("s3fs.S3FileSystem._cat_file", "s3fs.S3File._fetch_range"):
                context.setattr(method, raise_timeout)
        scan_texts("Litigation", data=[ROOT, "data"])
    assert scan_texts("Litigation", data=[ROOT, "data"]) == PUBLIC | {"Rent", "Term"}


def test_excluded_key_that_is_no_path_stops_the_scan_until_it_is_skipped(server):
    server.objects |= {"contracts/Litigation/a.txt": b"Fee", "contracts/Litigation//secret.txt": SECRET.encode()}
    with pytest.raises(SparsemergeError, match=r"excluded paths cannot be read.*Litigation//secret\.txt"):
        scan_texts("Litigation", data=ROOT)
    assert scan_texts("Litigation", data=ROOT, skip=["secret.txt"]) == {"Rent", "Term"}


def test_deleted_object_is_withdrawn_although_the_data_of_another_run_had_it(server):
    server.objects |= {"contracts/Litigation/a.txt": SECRET.encode(), "contracts/Leases/c.txt": b"Fee"}
    Path("member/member.toml").touch()
    scan_texts("Litigation", data=ROOT)
    storage._listings.clear()  # The experiment is another process.
    assert scan_texts(data=ROOT / "Leases", experiment="trial") == {"Rent", "Fee"}
    del server.objects["contracts/Leases/c.txt"]
    with contextlib.closing(Corpus(Path("member/experiments/trial/corpus.sqlite"))) as corpus:
        storage.update_listings([ROOT / "Leases"])
        assert any(corpus.iterate_file_checks())


def test_new_pattern_does_not_wait_for_the_deleted_bucket_of_another_run(server, monkeypatch, caplog):
    for name in ("a", "b"):
        write_text(f"data/{name}.txt", name)
    Path("member/member.toml").touch()
    scan_texts(data=ROOT, experiment="trial")
    scan_texts("a.txt")
    monkeypatch.setattr(storage, "_list_objects", mock.Mock(side_effect=OSError("NoSuchBucket")))
    monkeypatch.setattr(storage, "_repeat_request", lambda *_: pytest.fail("the request is repeated without a limit"))
    assert scan_texts("b.txt") == PUBLIC
    assert "the data of another run, is unavailable" in caplog.text
