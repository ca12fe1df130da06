"""A draft that replaces a contract inherits its side of the held-out split."""

import contextlib
import json
import re
import shutil
import sqlite3
from pathlib import Path
from unittest import mock

import pytest
from test_corpus import generate_text, list_private_texts

from sparsemerge.documents.corpus import Corpus
from sparsemerge.documents.similarity import compute_sketch
from sparsemerge.privacy.withdrawal import record_contracts

DATABASE_PATH = Path("member/corpus.sqlite")
TEXTS = [f"{index} {generate_text(index)}" for index in range(120)]


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in ("data", "member"):
        Path(name).mkdir()


def replace_contracts(texts, suffix="", layout="renamed files"):
    """Replaces all files by `texts`, each followed by `suffix`."""
    shutil.rmtree("data")
    Path("data").mkdir()
    if layout.endswith("files"):
        for index, text in enumerate(texts):
            Path(f"data/{index}{suffix if layout == 'renamed files' else ''}.txt").write_text(text + suffix)
        return
    records = [{"text": text + suffix} for text in texts]
    if layout == "renamed records":
        records = [record | {"contract": f"{index}{suffix}"} for index, record in enumerate(records)]
    Path("data/export.jsonl").write_text("\n".join(map(json.dumps, records)))


def scan_sides():
    """Returns the numbers of the training contracts and of the held-out ones."""
    with contextlib.closing(Corpus(DATABASE_PATH)) as corpus:
        corpus.scan_files(Path("data"))
        return [
            {int(corpus.get_record(key)["text"].split()[0]) for key in corpus.list_passages(is_held_out)}
            for is_held_out in (False, True)
        ]


@pytest.mark.parametrize("layout", ["renamed files", "records", "renamed records"])
def test_draft_inherits_the_side_of_the_contract_that_it_replaces(layout):
    replace_contracts(TEXTS, "", layout)
    expected = scan_sides()
    for suffix in (" revised", " signed"):
        replace_contracts(TEXTS, suffix, layout)
        assert all(expected) and scan_sides() == expected


@pytest.mark.parametrize("is_source_removed", [False, True])
def test_draft_that_overwrites_an_unrelated_contract_keeps_its_own_side(is_source_removed):
    replace_contracts(TEXTS)
    training, held_out = scan_sides()
    sources = {min(training): max(held_out), min(held_out): max(training)}
    for target, source in sources.items():
        Path(f"data/{target}.txt").write_text(TEXTS[source] + " signed")
        if is_source_removed:
            Path(f"data/{source}.txt").unlink()
    assert scan_sides() == [training - set(sources), held_out - set(sources)]


@pytest.mark.parametrize("old_terms", ["", generate_text(1000, 1500)], ids=["appended", "replaced"])
def test_documents_keep_their_sides_when_they_get_the_same_long_terms(old_terms):
    texts = [f"{index} {generate_text(index, 300)}" for index in range(120)]

    def scan_held_out_paths():
        with contextlib.closing(Corpus(DATABASE_PATH)) as corpus:
            corpus.scan_files(Path("data"))
            query = """SELECT path FROM files JOIN copies ON file = files.id
                JOIN contracts ON contracts.id = contract WHERE is_held_out"""
            return set(corpus._database.execute(query))

    replace_contracts(texts)
    expected = scan_held_out_paths()
    replace_contracts(texts, f" {old_terms}", "edited files")
    assert scan_held_out_paths() == expected
    for indices in (range(40), range(40, 120)):
        for index in indices:
            Path(f"data/{index}.txt").write_text(f"{texts[index]} {generate_text(1001, 1500)}")
        assert expected and scan_held_out_paths() == expected


@pytest.mark.parametrize(("has_contract_field", "appended_word_count"), [(True, 1500), (False, 15000)])
def test_extended_document_keeps_its_side_without_a_similar_sketch(has_contract_field, appended_word_count):
    def scan_held_out_paths(suffix):
        for index, text in enumerate(TEXTS):
            record = {"text": text + suffix} | ({"contract": str(index)} if has_contract_field else {})
            Path(f"data/{index}.jsonl").write_text(json.dumps(record))
        with contextlib.closing(Corpus(DATABASE_PATH)) as corpus:
            corpus.scan_files(Path("data"))
            query = """SELECT path FROM files JOIN copies ON file = files.id
                JOIN contracts ON contracts.id = contract WHERE is_held_out"""
            return set(corpus._database.execute(query))

    expected = scan_held_out_paths("")
    assert expected and scan_held_out_paths(f" {generate_text(1001, appended_word_count)}") == expected


def test_renumbered_drafts_with_a_common_heading_keep_their_sides():
    def scan_held_out_numbers():
        with contextlib.closing(Corpus(DATABASE_PATH)) as corpus:
            corpus.scan_files(Path("data"))
            passages = [corpus.get_record(key)["text"] for key in corpus.list_passages(True)]
        return {passage.split()[0] for passage in passages if heading in passage}

    heading, word_counts = generate_text(1002, 12), (100, 1200)  # Adjacent texts have dissimilar sketches.
    texts = [f"{index} {heading} {generate_text(index, word_counts[index % 2])}" for index in range(120)]
    replace_contracts(texts, layout="files")
    expected = scan_held_out_numbers()
    replace_contracts(texts[1:] + texts[:1], " signed", layout="files")
    assert expected and scan_held_out_numbers() == expected


@pytest.mark.parametrize("common_word_count", [10, 300])
def test_renumbered_record_files_keep_each_contract_on_one_side(common_word_count):
    def write_records(record_count):
        for index in range(120 * record_count):
            contract, clause = divmod(index, record_count)
            text = f"{contract} {generate_text(1002, common_word_count)} {generate_text(4 * contract + clause, 60)}"
            Path(f"data/{index}.jsonl").write_text(json.dumps({"text": text, "contract": str(contract)}))

    write_records(3)
    expected = scan_sides()
    write_records(4)
    assert expected[1] and scan_sides() == expected


@pytest.mark.parametrize("is_held_out", [False, True])
def test_drafts_of_a_retained_contract_ignore_a_less_similar_removed_one(is_held_out):
    replace_contracts(TEXTS)
    expected = scan_sides()
    retained, removed = min(expected[is_held_out]), min(expected[not is_held_out])
    common_text = " ".join(TEXTS[retained].split()[:100] + TEXTS[removed].split()[:100])
    texts = {index: f"{index} {common_text} {generate_text(index + 1000, 20)}" for index in (retained, removed)}
    for index, text in texts.items():
        Path(f"data/{index}.txt").write_text(text)
    assert scan_sides() == expected
    for suffix in (" revised", " signed"):
        Path(f"data/{retained}{suffix}.txt").write_text(texts[retained] + suffix)
    Path(f"data/{removed}.txt").unlink()
    assert scan_sides() == [side - {removed} for side in expected]


def test_removing_training_contracts_moves_no_draft_from_the_same_form_into_training():
    texts = [f"{index} {generate_text(index, 62)} {generate_text(2000 + index // 30, 150)}" for index in range(600)]
    replace_contracts(texts)
    training, held_out = scan_sides()
    for index in held_out:
        Path(f"data/{index} signed.txt").write_text(texts[index] + " signed")
    for index in (removed := sorted(training)[::5]):
        Path(f"data/{index}.txt").unlink()
    assert scan_sides() == [training - set(removed), held_out]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a text that shares clauses with the old one is an edit")
def test_draft_that_overwrites_a_contract_with_common_clauses_keeps_its_own_side():
    texts = [f"{index} {generate_text(index, 150)} {generate_text(1000, 50)}" for index in range(120)]
    replace_contracts(texts)
    training, held_out = scan_sides()
    Path(f"data/{min(training)}.txt").write_text(texts[min(held_out)] + " signed")
    assert scan_sides() == [training - {min(training)}, held_out]


def test_completely_rewritten_document_keeps_the_side_of_its_path():
    replace_contracts(TEXTS)
    expected = scan_sides()
    replace_contracts([f"{index} {generate_text(index + 1000)}" for index in range(len(TEXTS))])
    assert scan_sides() == expected


@pytest.mark.parametrize(("layout", "own_word_count"), [("renamed files", 30), ("edited files", 0)])
def test_contracts_from_a_standard_form_keep_their_own_sides(layout, own_word_count):
    replace_contracts(TEXTS)
    form = TEXTS[min(scan_sides()[1])]
    texts = TEXTS + [f"{index} {form} {generate_text(index, own_word_count)}" for index in range(120, 300)]
    replace_contracts(texts[:130], "", layout)
    _, held_out = scan_sides()
    assert held_out >= set(range(120, 130))
    for suffix in (" revised", " signed"):
        replace_contracts(texts, suffix, layout)
        assert scan_sides() == [set(range(300)) - held_out, held_out]


@pytest.mark.parametrize("method", ["_add_file", "_add_files", "_group_drafts", "_assign_units"])
def test_side_is_inherited_after_an_interrupted_scan(method):
    def interrupt_after_call(*arguments, **options):
        original_method(*arguments, **options)
        raise KeyboardInterrupt

    original_method = getattr(Corpus, method)
    replace_contracts(TEXTS)
    expected = scan_sides()
    replace_contracts(TEXTS, " revised")
    with (
        mock.patch("sparsemerge.documents.corpus.COMMIT_INTERVAL_SECONDS", -1),
        mock.patch.object(Corpus, method, interrupt_after_call),
        pytest.raises(KeyboardInterrupt),
    ):
        scan_sides()
    replace_contracts(TEXTS, " signed")
    assert scan_sides() == expected


def test_replaced_contract_leaves_no_text_or_sketch_and_affects_no_privacy_unit():
    def scan_private_texts():
        with contextlib.closing(Corpus(DATABASE_PATH)) as corpus:
            corpus.scan_files(Path("data"))
            return list_private_texts(corpus)

    old_texts = [f"{text} privileged {generate_text(1000, 30)}" for text in TEXTS]
    replace_contracts(old_texts)
    scan_sides()
    replace_contracts(TEXTS[:60], " signed")
    private_texts, content = scan_private_texts(), DATABASE_PATH.read_bytes()
    assert b"privileged" not in content and not any(compute_sketch(text) in content for text in old_texts)
    DATABASE_PATH.unlink()
    assert scan_private_texts() == private_texts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the sketch of a removed contract is not kept")
def test_draft_inherits_the_side_of_a_contract_that_an_earlier_scan_removed():
    replace_contracts(TEXTS)
    expected = scan_sides()
    replace_contracts([TEXTS[min(expected[0])]], " retained")
    scan_sides()
    replace_contracts(TEXTS, " signed")
    assert scan_sides() == expected


def test_drafts_from_shared_forms_take_the_sides_of_their_retained_contracts():
    texts = [f"{index} {generate_text(index, 62)} {generate_text(2000 + index // 30, 150)}" for index in range(600)]
    replace_contracts(texts)
    expected = scan_sides()
    for index, text in enumerate(texts):
        Path(f"data/{index} signed.txt").write_text(f"{text} signed")
    assert scan_sides() == expected


FORM_TEXTS = [f"{index} {generate_text(index, 62)} {generate_text(2000 + index // 30, 150)}" for index in range(600)]


def test_drafts_from_shared_forms_get_one_side_in_the_first_scan():
    replace_contracts(FORM_TEXTS + [f"{text} signed" for text in FORM_TEXTS])
    training, held_out = scan_sides()
    assert held_out and not training & held_out


def test_new_record_takes_the_side_of_its_contract_in_a_unit_with_both_sides():
    def write_records(name, texts):
        records = [{"text": text, "contract": text.split()[0]} for text in texts]
        Path(f"data/{name}.jsonl").write_text("\n".join(map(json.dumps, records)))

    write_records("contracts", TEXTS)
    expected = scan_sides()
    write_records(
        "terms", [f"{min(side)} {generate_text(seed, 300)}" for side in expected for seed in range(1000, 1004)]
    )
    assert scan_sides() == expected


def test_held_out_blank_form_does_not_hold_out_the_contracts_that_are_added_to_it():
    replace_contracts(TEXTS)
    form = TEXTS[min(scan_sides()[1])]
    for index in range(120, 320):
        Path(f"data/{index}.txt").write_text(f"{index} {form} {generate_text(index, 170)}")
        if index % 10 == 9:
            training, held_out = scan_sides()
    assert len(held_out) < len(training) / 5


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the draft is hardly closer than the form's other contracts"
)
def test_heavily_revised_drafts_from_shared_forms_take_the_sides_of_their_contracts():
    replace_contracts(FORM_TEXTS)
    expected = scan_sides()
    for index, text in enumerate(FORM_TEXTS):
        words = text.split()
        words[1:41] = generate_text(index + 3000, 40).split()
        Path(f"data/{index} revised.txt").write_text(" ".join(words))
    assert scan_sides() == expected


def test_corpus_of_format_6_is_read_again_and_keeps_its_sides_and_withdrawals():
    def record_digests():
        with contextlib.closing(Corpus(DATABASE_PATH)) as corpus:
            return record_contracts(DATABASE_PATH.parent, corpus.list_digests())

    def set_format_6(statements=""):
        with contextlib.closing(sqlite3.connect(DATABASE_PATH)) as database:
            database.executescript(f"PRAGMA secure_delete = ON; PRAGMA user_version = 6; {statements}")

    replace_contracts(TEXTS)
    expected = scan_sides()
    replace_contracts(TEXTS, " signed", "edited files")  # A new corpus would split these texts differently.
    scan_sides()
    replace_contracts(TEXTS[:60], " signed", "edited files")
    present_sides = scan_sides()
    record_digests()
    set_format_6()
    assert scan_sides() == present_sides and not record_digests()

    set_format_6(
        "UPDATE samples SET text = text || ' privileged'; UPDATE contracts SET digest = id, group_key = id, unit = id"
    )
    record_digests()
    assert scan_sides() == present_sides and record_digests()
    assert b"privileged" not in DATABASE_PATH.read_bytes()
    replace_contracts(TEXTS, " signed")
    assert scan_sides() == expected


def test_scan_uses_no_update_from_clause_which_needs_sqlite_3_33():
    replace_contracts(TEXTS[:2])
    statements = []
    with contextlib.closing(Corpus(DATABASE_PATH)) as corpus:
        corpus._database.set_trace_callback(statements.append)
        corpus.scan_files(Path("data"))
    assert statements and not any(re.match(r"\s*UPDATE [^(]*\bFROM\b", statement) for statement in statements)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the form's other contracts are about as similar")
def test_lightly_revised_drafts_from_shared_forms_get_one_side_in_the_first_scan():
    drafts = [text.split() for text in FORM_TEXTS]
    for index, words in enumerate(drafts):
        words[70::20] = generate_text(index + 3000, 8).split()[:8]
    replace_contracts(FORM_TEXTS + [" ".join(words) for words in drafts])
    training, held_out = scan_sides()
    assert not training & held_out


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the side of a unit overrides that of a removed file")
def test_drafts_from_shared_forms_that_return_at_their_paths_keep_their_sides():
    replace_contracts(FORM_TEXTS)
    expected = scan_sides()
    for index in range(0, len(FORM_TEXTS), 3):
        Path(f"data/{index}.txt").unlink()
    scan_sides()
    for index in range(0, len(FORM_TEXTS), 3):
        Path(f"data/{index}.txt").write_text(f"{FORM_TEXTS[index]} signed")
    assert scan_sides() == expected
