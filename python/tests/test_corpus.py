import json
import tracemalloc

import pytest

from sparsemerge.documents.corpus import Corpus, CorpusSummary
from sparsemerge.errors import SparsemergeError


@pytest.fixture
def database_path(tmp_path):
    (tmp_path / "member").mkdir()
    return tmp_path / "member" / "corpus.sqlite"


def list_texts(corpus):
    return {corpus.get_passage(key) for is_held_out in (False, True) for key in corpus.list_passages(is_held_out)}


def write_records(path, indices, padding=""):
    with path.open("w") as file:
        file.writelines(json.dumps({"text": f"{index} {padding}"}) + "\n" for index in indices)


def test_rescan_follows_changed_and_removed_files(tmp_path, database_path):
    for name in ("kept", "changed", "removed"):
        (tmp_path / f"{name}.txt").write_text(f"text of {name}")
    (tmp_path / "empty.txt").touch()
    assert Corpus(database_path).scan_files(tmp_path) == CorpusSummary(3, {"empty": 1})

    (tmp_path / "changed.txt").write_text("new text")
    (tmp_path / "removed.txt").unlink()
    corpus = Corpus(database_path)
    assert corpus.scan_files(tmp_path) == CorpusSummary(2, {"empty": 1})
    assert list_texts(corpus) == {"text of kept", "new text"}
    assert ["empty.txt" in message for message in corpus.list_problems()] == [True]
    assert b"text of removed" not in database_path.read_bytes()


def test_sample_is_bounded_uniform_and_independent_of_order(tmp_path, database_path):
    samples = []
    for indices in (range(20_000), reversed(range(20_000))):
        write_records(tmp_path / "all.jsonl", indices, "x" * 2000)
        corpus = Corpus(database_path, passage_limit=400)
        tracemalloc.start()
        assert corpus.scan_files(tmp_path).contract_count == 20_000
        _, peak_bytes = tracemalloc.get_traced_memory()
        tracemalloc.stop()
        assert peak_bytes < 2e6 and database_path.stat().st_size < 4e6  # The contracts have 40 MB.
        samples.append({int(text.split()[0]) for text in list_texts(corpus)})
    assert samples[0] == samples[1]
    assert 300 < len(samples[0]) < 440
    assert 0.4 < sum(index < 10_000 for index in samples[0]) / len(samples[0]) < 0.6


def test_duplicates_of_a_held_out_contract_are_not_trained_on(tmp_path, database_path):
    write_records(tmp_path / "first.jsonl", range(400))
    write_records(tmp_path / "second.jsonl", range(400))
    corpus = Corpus(database_path)
    corpus.scan_files(tmp_path)
    held_out, training = corpus.list_passages(True), corpus.list_passages(False)
    assert 5 < len(held_out) < 40
    assert len({*held_out, *training}) == len(held_out) + len(training) == 400


def test_damaged_database_names_the_fix(database_path):
    database_path.write_bytes(b"not a database" * 100)
    with pytest.raises(SparsemergeError, match="delete it"):
        Corpus(database_path)
