import concurrent.futures
import errno
import itertools
import json
import random
import sqlite3
import tracemalloc
from unittest import mock

import numpy
import pytest

from sparsemerge.documents.corpus import Corpus, CorpusSummary
from sparsemerge.documents.similarity import compute_sketch, group_sketches
from sparsemerge.errors import SparsemergeError
from sparsemerge.privacy.withdrawal import record_contracts
from sparsemerge.training.passage_order import estimate_passage_count, iterate_passage_keys

REPLACE_TEXT = "UPDATE slots SET content = 'hidden note';"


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


def scan_corpus(database_path):
    corpus = Corpus(database_path)
    corpus.scan_files(database_path.parent.parent)
    return corpus


def list_private_texts(corpus, are_distinct=False):
    """Returns the set of passages of each privacy unit."""
    units = (
        corpus.list_group_passages("text", key) for key in corpus.list_privacy_units("text", are_distinct).tolist()
    )
    return {frozenset(corpus.get_record(key)["text"] for key in keys) for keys in units}


@pytest.mark.parametrize("core_count", [1, 2])
def test_every_passage_is_stored_with_bounded_memory(tmp_path, database_path, monkeypatch, core_count):
    monkeypatch.setattr("sparsemerge.documents.corpus_scan.PASSAGE_LENGTH", 40)
    # With two cores, the conversion moves to other processes. Their default buffer is larger than this table.
    monkeypatch.setattr("sparsemerge.documents.parallel_reading.count_cores", lambda: core_count)
    limits = {"MINIMUM_CONVERSION_SECONDS": 0, "MINIMUM_CONVERSION_SHARE": 0, "MAXIMUM_JOB_RECORD_COUNT": 1}
    for name, value in (limits | {"FILES_PER_PROCESS": 1}).items():
        monkeypatch.setattr(f"sparsemerge.documents.parallel_reading.{name}", value)
    write_records(tmp_path / "all.jsonl", range(100), "x" * 2000)
    scan_corpus(database_path)  # Loads the encoding detector's tables.
    texts = ("".join(f"{start + index:040}" for index in range(520)) for start in range(0, 260_000, 520))
    write_records(tmp_path / "all.jsonl", texts)
    tracemalloc.start()
    corpus = scan_corpus(database_path)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes < 2e6  # The contracts have 10 MB.
    assert len(corpus.list_passages(False)) + len(corpus.list_passages(True)) == 260_000


def draw_keys(database_path, count):
    keys = iterate_passage_keys(Corpus(database_path), "text", database_path.with_name("position"))
    return list(itertools.islice(keys, count))


def test_concurrent_and_restarted_readers_use_each_passage_once_per_cycle(tmp_path, database_path):
    write_records(tmp_path / "all.jsonl", range(1000))
    expected = scan_corpus(database_path).list_passages(is_held_out=False)
    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        keys = list(itertools.chain(*executor.map(draw_keys, [database_path] * 6, [50, 100, 150] * 2)))
    keys += draw_keys(database_path, 2 * len(expected) - len(keys))
    assert sorted(keys[: len(expected)]) == sorted(keys[len(expected) :]) == expected


@pytest.mark.parametrize(("record_count", "tolerance"), [(300, 0), (5000, 0.1)])
def test_passage_count_is_exact_or_estimated_from_the_first_keys(tmp_path, database_path, record_count, tolerance):
    write_records(tmp_path / "all.jsonl", range(record_count))
    corpus = scan_corpus(database_path)
    expected = len(corpus.list_passages(is_held_out=False))
    assert estimate_passage_count(corpus, "text") == pytest.approx(expected, rel=tolerance)


def test_position_survives_a_removal_and_a_rebuild(tmp_path, database_path):
    write_records(tmp_path / "kept.jsonl", range(300))
    write_records(tmp_path / "removed.jsonl", range(300, 600))
    scan_corpus(database_path)
    used_keys = draw_keys(database_path, 200)
    (tmp_path / "removed.jsonl").unlink()
    database_path.unlink()
    unused_keys = set(scan_corpus(database_path).list_passages(is_held_out=False)).difference(used_keys)
    assert set(draw_keys(database_path, len(unused_keys))) == unused_keys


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
    held_out = [
        {corpus.get_record(key)["text"].split()[0] for key in keys} for keys in corpus.list_held_out_units("text", 1000)
    ]
    training = [{text.split()[0] for text in texts} for texts in list_private_texts(corpus)]
    assert 2 < len(held_out) < 25
    assert sorted(int(number) for (number,) in held_out + training) == list(range(200))


@pytest.mark.parametrize("first_character", "一ぁกကក", ids=["Chinese", "Japanese", "Thai", "Burmese", "Khmer"])
def test_drafts_without_spaces_are_one_unit(tmp_path, database_path, first_character):
    alphabet = [chr(ord(first_character) + offset) for offset in range(30)]
    for number, amount in itertools.product(range(5), range(4)):
        generator = random.Random(number)
        text = f"{amount}".join("".join(generator.choices(alphabet, k=200)) for _ in range(4))
        (tmp_path / f"{number} {amount}.txt").write_text(text)
    assert Corpus(database_path).scan_files(tmp_path) == CorpusSummary(20, {}, near_duplicate_count=15)


def test_blank_form_does_not_merge_the_contracts_made_from_it(tmp_path, database_path):
    for index in range(30):
        (tmp_path / f"{index}.txt").write_text(f"{generate_text('form')} {generate_text(index, 190)}")
    expected = list_private_texts(scan_corpus(database_path))
    (tmp_path / "form.txt").write_text(generate_text("form"))
    assert list_private_texts(scan_corpus(database_path)) == expected and len(expected) > 24


def test_texts_are_ambiguous_exactly_if_a_removal_changes_another_unit(tmp_path):
    def group_texts(texts):
        indices, is_ambiguous = group_sketches(map(compute_sketch, texts), len(texts), tmp_path, is_exhaustive=True)
        return [texts[index] for index in indices], is_ambiguous

    generator, outcomes = random.Random(0), set()
    clauses = [generate_text(seed, 30 + seed) for seed in range(10)]
    for _ in range(40):
        texts = {" ".join(sorted(generator.sample(clauses, generator.randint(3, 7)))) for _ in range(10)}
        texts = sorted(texts, key=lambda text: (-len(text), text))
        before, is_ambiguous = group_texts(texts)
        kept = [
            text for text, first, flag in zip(texts, before, is_ambiguous, strict=True) if text == first or not flag
        ]
        assert not group_texts(kept)[1].any()
        is_local = True
        for index, text in enumerate(texts):
            after, _ = group_texts(texts[:index] + texts[index + 1 :])
            added_units = [before[texts.index(item)] for item in set(after) - set(before)]
            is_local &= set(before) - set(after) <= {text} and added_units in ([], [text])
        outcomes.add((is_local, is_ambiguous.any()))
    assert outcomes == {(True, False), (False, True)}


@pytest.mark.parametrize("form_count", [0, 40])
def test_contracts_from_one_form_do_not_split_a_privacy_unit(tmp_path, database_path, monkeypatch, form_count):
    def create_sketch(text):
        """All sketches share the first band. Those of the two drafts differ in every other band, and are similar."""
        sketch = bytes(4) + random.Random(text).randbytes(508)
        return sketch[:192] + bytes(320) if text.startswith("draft") else sketch

    monkeypatch.setattr("sparsemerge.documents.corpus_scan.compute_sketch", create_sketch)
    for text in ["draft with the longest text", "draft", *(f"form {index}" for index in range(form_count))]:
        (tmp_path / f"{text}.txt").write_text(text)
    texts = set().union(*list_private_texts(scan_corpus(database_path)))
    assert [text for text in texts if text.startswith("draft")] == ["draft with the longest text"]


def test_text_that_links_different_contracts_is_refused_for_privacy(tmp_path, database_path):
    first, shared, last = (generate_text(seed) for seed in range(3))
    for name, text in {"a": f"{first} {shared}", "b": f"{shared} {last}", "bundle": f"{first} {shared} {last}"}.items():
        (tmp_path / f"{name}.txt").write_text(text)
    corpus = scan_corpus(database_path)
    with pytest.raises(SparsemergeError, match=r"bundle\.txt.*--skip.*/a\.txt"):
        list_private_texts(corpus)
    corpus.scan_files(tmp_path, ["skip: a.txt", "skip: b.txt"])
    assert list_private_texts(corpus) == list_private_texts(corpus, are_distinct=True)
    corpus.scan_files(tmp_path, ["skip: bundle.txt"])
    assert list_private_texts(corpus) == {frozenset([f"{first} {shared}"]), frozenset([f"{shared} {last}"])}


def test_lines_without_a_contract_are_refused_for_privacy(tmp_path, database_path):
    write_records(tmp_path / "clauses.jsonl", range(40))
    corpus = scan_corpus(database_path)
    with pytest.raises(SparsemergeError, match=r'clauses\.jsonl.*"contract".*--distinct-contracts'):
        list_private_texts(corpus)
    assert len(list_private_texts(corpus, are_distinct=True)) > 30


def test_exact_copies_with_different_contract_values_are_one_distinct_contract(tmp_path, database_path):
    records = [{"contract": f"{name}{index}", "text": f"text {index}"} for index in range(40) for name in "ab"]
    (tmp_path / "export.jsonl").write_text("\n".join(map(json.dumps, records)))
    for index in range(40):
        (tmp_path / f"{index}.txt").write_text(f"text {index}")
    corpus = scan_corpus(database_path)
    assert len(corpus.list_privacy_units("text", True)) == len(list_private_texts(corpus, are_distinct=True)) > 30


def test_shared_clause_does_not_merge_declared_contracts(tmp_path, database_path):
    records = [{"contract": index, "text": text} for index in range(40) for text in ("shared clause", f"own {index}")]
    (tmp_path / "clauses.jsonl").write_text("\n".join(map(json.dumps, records)))
    units = list_private_texts(scan_corpus(database_path))
    assert len(units) > 30 and all(len(texts) == 2 and "shared clause" in texts for texts in units)


def test_drafts_with_different_contract_values_are_one_unit_until_one_is_rewritten(tmp_path, database_path):
    for seeds, expected_count in [(range(1, 10), 1), (range(9, 18), 2)]:
        groups = {"final": range(10), "revision": seeds}
        records = [{"contract": name, "text": generate_text(seed, 50)} for name in groups for seed in groups[name]]
        (tmp_path / "clauses.jsonl").write_text("\n".join(map(json.dumps, records)))
        assert len(list_private_texts(scan_corpus(database_path))) == expected_count


def test_record_of_another_objective_does_not_represent_a_document(tmp_path, database_path):
    (tmp_path / "a.txt").write_text(text := generate_text(0))
    (tmp_path / "a.jsonl").write_text(json.dumps({"prompt": text, "completion": " A lease."}))
    assert list_private_texts(scan_corpus(database_path)) == {frozenset([text])}


def test_records_are_whole_and_grouped_by_their_contract(tmp_path, database_path):
    completions = [{"prompt": generate_text(seed, 2000), "completion": " yes"} for seed in range(2)]
    chat = {"messages": [{"role": "user", "content": generate_text(3, 2000)}, {"role": "assistant", "content": "no"}]}
    records = [chat, *({**record, "contract": "lease"} for record in completions)]
    (tmp_path / "records.jsonl").write_text("\n".join(map(json.dumps, records)))
    corpus = Corpus(database_path)
    corpus.scan_files(tmp_path)
    path = {"path": str(tmp_path / "records.jsonl")}
    assert [corpus.get_record(key) for key in corpus.list_passages(False, "chat")] == [chat | path]
    (group_key,) = corpus.list_privacy_units("completion", are_distinct=False).tolist()
    records = list(map(corpus.get_record, corpus.list_group_passages("completion", group_key)))
    assert len(records) == 2 and all(record | path in records for record in completions)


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
    sqlite3.connect(database_path).executescript(f"PRAGMA user_version = 3; {REPLACE_TEXT}")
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


def test_corpus_of_release_0_4_0_is_read_again_and_its_training_is_discarded(tmp_path, database_path):
    (tmp_path / "a.txt").write_text("current text")
    scan_corpus(database_path)
    sqlite3.connect(database_path).executescript(f"{REPLACE_TEXT} UPDATE contracts SET digest = 1;")
    record_contracts(database_path.parent, Corpus(database_path).list_digests())
    sqlite3.connect(database_path).execute("PRAGMA user_version = 5")
    corpus = scan_corpus(database_path)
    assert list_texts(corpus) == {"current text"}
    assert record_contracts(database_path.parent, corpus.list_digests())


@pytest.mark.parametrize(
    "fields",
    [
        {},
        pytest.param(
            {"client": "Bolt"},
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the digests of 0.6.0 omit the fields"),
        ),
    ],
)
def test_upgrade_from_0_6_0_keeps_the_training_on_an_unchanged_conversation(fields, tmp_path, database_path):
    messages = [{"role": "user", "content": "Fee?"}, {"role": "assistant", "content": "None."}]
    (tmp_path / "a.jsonl").write_text(json.dumps({"messages": messages, **fields}))
    corpus = scan_corpus(database_path)
    (old_digest,) = corpus.execute("SELECT digest FROM contracts").fetchone()  # The list_digests of 0.6.0.
    record_contracts(database_path.parent, numpy.array([old_digest]))
    assert not record_contracts(database_path.parent, corpus.list_digests())


@pytest.mark.parametrize("changed_name", ["a.html", "a.css"])
def test_change_of_a_page_or_its_style_sheet_is_noticed(tmp_path, database_path, changed_name):
    (tmp_path / "a.html").write_text("<link rel=stylesheet href=a.css>first text")
    (tmp_path / "a.css").write_text("p {margin: 0}")
    corpus = scan_corpus(database_path)
    assert not any(corpus.iterate_file_checks())
    (tmp_path / changed_name).write_text("changed")
    assert any(corpus.iterate_file_checks())


def test_directory_that_is_moved_behind_a_link_is_noticed(tmp_path, database_path):
    (tmp_path / "Acme").mkdir()
    (tmp_path / "Litigation").mkdir()
    (tmp_path / "Acme/a.txt").write_text("text")
    corpus = scan_corpus(database_path)
    assert list(corpus.iterate_file_checks()) == [0]
    (tmp_path / "Acme").symlink_to((tmp_path / "Acme").rename(tmp_path / "Litigation/Acme"))
    assert list(map(bool, corpus.iterate_file_checks())) == [True]


def test_contracts_that_return_after_an_interrupted_scan_are_used(tmp_path, database_path):
    write_records(tmp_path / "kept.jsonl", range(10))
    write_records(tmp_path / "share.jsonl", range(10, 20))
    expected = list_texts(scan_corpus(database_path))
    (tmp_path / "share.jsonl").unlink()
    with (
        mock.patch("sparsemerge.documents.corpus_units.group_sketches", side_effect=KeyboardInterrupt),
        pytest.raises(KeyboardInterrupt),
    ):
        scan_corpus(database_path)
    write_records(tmp_path / "share.jsonl", range(10, 20))
    assert list_texts(scan_corpus(database_path)) == expected


@pytest.mark.parametrize("suffix", [".txt", ".signed.txt"], ids=["edit", "new draft"])
def test_contract_stays_on_its_side_of_the_split(tmp_path, database_path, suffix):
    def list_numbers(is_held_out):
        corpus = scan_corpus(database_path)
        return {corpus.get_record(key)["text"].split()[0] for key in corpus.list_passages(is_held_out)}

    for index in range(120):
        (tmp_path / f"{index}.txt").write_text(f"{index} {generate_text(index)}")
    held_out, training = list_numbers(True), list_numbers(False)
    for index in range(120):
        (tmp_path / f"{index}{suffix}").write_text(f"{index} {generate_text(index)} Signed for both parties.")
    assert held_out and (list_numbers(True), list_numbers(False)) == (held_out, training)


def test_full_disk_during_the_grouping_is_reported(tmp_path, database_path):
    write_records(tmp_path / "all.jsonl", range(10))
    with (
        mock.patch("os.posix_fallocate", side_effect=OSError(errno.ENOSPC, "No space left on device")),
        pytest.raises(SparsemergeError, match="No space left"),
    ):
        scan_corpus(database_path)


def test_damage_after_the_header_names_the_fix(tmp_path, database_path):
    write_records(tmp_path / "all.jsonl", range(10))
    scan_corpus(database_path).close()
    content = database_path.read_bytes()
    database_path.write_bytes(content[:4096] + b"\xff" * 4096 + content[8192:])
    with pytest.raises(SparsemergeError, match="delete it"):
        scan_corpus(database_path)


def test_passages_reuse_the_space_of_withdrawn_ones(tmp_path, database_path):
    sizes = []
    for start in range(1000, 5000, 1000):
        write_records(tmp_path / "all.jsonl", range(start, start + 100), "x" * 3000)
        assert list_texts(scan_corpus(database_path)) == {f"{start + index} {'x' * 3000}" for index in range(100)}
        sizes.append(database_path.stat().st_size)
    assert sizes[3] - sizes[1] < 100 * 3000 / 4
