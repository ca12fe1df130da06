"""A scan converts the records of a table in several processes, and resumes within a table or an archive."""

import contextlib
import os
from pathlib import Path

import pytest
from document_files import create_archive
from test_corpus import list_texts
from test_excluded_text import write_records
from test_exclusions import enter_directory

from sparsemerge.documents import corpus_scan, parallel_reading
from sparsemerge.documents.corpus import Corpus
from sparsemerge.documents.corpus_scan import CorpusScan

__all__ = ["enter_directory"]

TEXTS = [f"clause {index}" for index in range(50)]


@pytest.fixture(autouse=True)
def use_small_limits(monkeypatch):
    monkeypatch.setattr(corpus_scan, "COMMIT_INTERVAL_SECONDS", -1)
    monkeypatch.setattr(parallel_reading, "count_cores", lambda: 3)
    monkeypatch.setattr(parallel_reading, "MAXIMUM_JOB_ARCHIVE_BYTES", 0)
    monkeypatch.setattr(parallel_reading, "MAXIMUM_JOB_RECORD_COUNT", 4)


def use_readers(monkeypatch):
    for name in ("MINIMUM_CONVERSION_SECONDS", "MINIMUM_CONVERSION_SHARE"):
        monkeypatch.setattr(parallel_reading, name, 0)


def write_file(path, texts):
    if path.suffix == ".zip":
        path.write_bytes(create_archive({f"{index}.txt": text for index, text in enumerate(texts)}))
    else:
        write_records(path, [{"text": text} for text in texts])


@pytest.mark.parametrize("is_changed", [False, True])
@pytest.mark.parametrize(("name", "has_readers"), [("a.jsonl", False), ("a.jsonl", True), ("a.zip", True)])
def test_interrupted_scan_continues_within_an_unchanged_file(name, has_readers, is_changed, monkeypatch):
    def add_until_interrupt(scan, indexed, file_id):
        added_texts.append(indexed.candidate.contract.text)
        if len(added_texts) in (20, 35):
            raise KeyboardInterrupt
        return add_contract(scan, indexed, file_id)

    if has_readers:
        use_readers(monkeypatch)
    added_texts, add_contract, texts = [], CorpusScan._add_contract, TEXTS
    monkeypatch.setattr(CorpusScan, "_add_contract", add_until_interrupt)
    write_file(path := Path(name), ["", *texts])
    for _ in range(2):
        with pytest.raises(KeyboardInterrupt), contextlib.closing(Corpus(Path("member/corpus.sqlite"))) as corpus:
            corpus.scan_files(path)
    if is_changed:
        write_file(path, ["", *(texts := [f"revised {text}" for text in texts])])
    with contextlib.closing(Corpus(Path("member/corpus.sqlite"))) as corpus:
        summary = corpus.scan_files(path)
        assert list_texts(corpus) == set(texts)
        assert (summary.contract_count, summary.problem_counts) == (len(texts), {"empty": 1})
        assert is_changed or len(added_texts) <= len(texts) + 2 * parallel_reading.MAXIMUM_JOB_RECORD_COUNT
        path.unlink()
        assert any(corpus.iterate_file_checks())


def test_records_of_a_table_are_converted_by_the_readers_and_keep_their_order(monkeypatch):
    use_readers(monkeypatch)
    write_file(path := Path("a.jsonl"), TEXTS)
    files = parallel_reading.read_files([path], lambda contract: (contract.text, os.getpid()))
    texts, process_ids = zip(*(result for _, results in files for result in results), strict=True)
    assert list(texts) == TEXTS and len(set(process_ids) - {os.getpid()}) == 3
