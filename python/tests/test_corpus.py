import json
import random
import sqlite3
import tracemalloc

import pytest

from sparsemerge.documents.corpus import Corpus, CorpusSummary
from sparsemerge.errors import SparsemergeError


@pytest.fixture
def database_path(tmp_path):
    (tmp_path / "member").mkdir()
    return tmp_path / "member" / "corpus.sqlite"


def list_texts(corpus):
    return {
        corpus.get_record(key)["text"] for is_held_out in (False, True) for key in corpus.list_passages(is_held_out)
    }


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
    write_records(tmp_path / "all.jsonl", range(100), "x" * 2000)
    Corpus(database_path).scan_files(tmp_path)  # Loads the encoding detector's tables.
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


def generate_text(seed, word_count=300):
    generator = random.Random(seed)
    return " ".join(f"w{generator.randrange(5000)}" for _ in range(word_count))


def test_drafts_are_one_contract_in_one_split(tmp_path, database_path):
    for index in range(200):
        words = generate_text(index).split()
        (tmp_path / f"{index}.txt").write_text(" ".join([f"{index}", *words]))
        (tmp_path / f"{index} copy.txt").write_text(" ".join([f"{index}", *words]))
        words[::50] = ["changed"] * 6
        (tmp_path / f"{index} draft.txt").write_text("\n".join([f"{index} DRAFT", *words]))
    corpus = Corpus(database_path)
    assert corpus.scan_files(tmp_path) == CorpusSummary(600, {}, duplicate_count=200, near_duplicate_count=200)
    held_out, training = (
        [{corpus.get_record(key)["text"].split()[0] for key in keys} for keys in corpus.list_contracts(is_held_out)]
        for is_held_out in (True, False)
    )
    assert 2 < len(held_out) < 25
    assert sorted(int(number) for (number,) in held_out + training) == list(range(200))


def test_sample_after_removals_equals_that_of_a_new_scan(tmp_path, database_path):
    for index in range(10):
        write_records(tmp_path / f"{index}.jsonl", range(300 * index, 300 * index + 300))
    corpus = Corpus(database_path, passage_limit=100)
    corpus.scan_files(tmp_path)
    for index in range(3, 10):
        (tmp_path / f"{index}.jsonl").unlink()
    write_records(tmp_path / "new.jsonl", range(5000, 5100))
    corpus.scan_files(tmp_path, ["2.jsonl"])
    expected = Corpus(database_path.with_name("expected.sqlite"), passage_limit=100)
    expected.scan_files(tmp_path, ["2.jsonl"])
    assert list_texts(corpus) == list_texts(expected) and len(list_texts(corpus)) > 60


def test_records_are_whole_and_grouped_by_their_contract(tmp_path, database_path):
    completions = [{"prompt": generate_text(seed, 2000), "completion": " yes"} for seed in range(2)]
    chat = {"messages": [{"role": "user", "content": generate_text(3, 2000)}, {"role": "assistant", "content": "no"}]}
    records = [chat, *({**record, "contract": "lease"} for record in completions)]
    (tmp_path / "records.jsonl").write_text("\n".join(map(json.dumps, records)))
    corpus = Corpus(database_path)
    corpus.scan_files(tmp_path)
    assert corpus.count_passages() == {"completion": 2, "chat": 1}
    assert [corpus.get_record(key) for key in corpus.list_passages(False, "chat")] == [chat]
    (keys,) = corpus.list_contracts(False, "completion")
    assert sorted(map(corpus.get_record, keys), key=completions.index) == completions


def test_format_version_1_is_rebuilt_from_the_files(tmp_path, database_path):
    (tmp_path / "a.txt").write_text("current text")
    sqlite3.connect(database_path).executescript("""PRAGMA user_version = 1;
        CREATE TABLE files (id INTEGER PRIMARY KEY, path BLOB UNIQUE, signature TEXT, contract_count INTEGER, scan);
        CREATE TABLE problems (file INTEGER REFERENCES files ON DELETE CASCADE, kind TEXT, message TEXT);
        CREATE INDEX problems_by_file ON problems (file);
        CREATE TABLE passages (file INTEGER REFERENCES files ON DELETE CASCADE, key, is_held_out, text);
        INSERT INTO files VALUES (1, 'a.txt', '', 1, 1); INSERT INTO passages VALUES (1, 1, 0, 'hidden note');""")
    corpus = Corpus(database_path)
    corpus.scan_files(tmp_path)
    assert list_texts(corpus) == {"current text"}
    assert b"hidden note" not in database_path.read_bytes()


def test_format_version_3_is_rebuilt_from_the_files(tmp_path, database_path):
    (tmp_path / "a.txt").write_text("current text")
    Corpus(database_path).scan_files(tmp_path)
    sqlite3.connect(database_path).executescript("PRAGMA user_version = 3; UPDATE samples SET text = 'hidden note';")
    corpus = Corpus(database_path)
    corpus.scan_files(tmp_path)
    assert list_texts(corpus) == {"current text"}


def test_page_is_read_again_when_its_style_sheet_changes(tmp_path, database_path):
    (tmp_path / "a.html").write_text("<link rel=stylesheet href=a.css>current text<i>note</i>")
    corpus = Corpus(database_path)
    corpus.scan_files(tmp_path)
    (tmp_path / "a.css").write_text("i {display: none}")
    corpus.scan_files(tmp_path)
    assert list_texts(corpus) == {"current text"}


def test_damaged_database_names_the_fix(database_path):
    database_path.write_bytes(b"not a database" * 100)
    with pytest.raises(SparsemergeError, match="delete it"):
        Corpus(database_path)
