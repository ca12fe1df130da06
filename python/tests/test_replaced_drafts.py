"""A draft that replaces a contract inherits its side of the held-out split."""

import contextlib
import json
import shutil
from pathlib import Path
from unittest import mock

import pytest
from test_corpus import generate_text, list_private_texts

from sparsemerge.documents.corpus import Corpus
from sparsemerge.documents.similarity import compute_sketch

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
