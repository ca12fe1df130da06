"""Redaction applies to whole contracts and to all terms that a list has had."""

import json
import random
import re
from pathlib import Path
from unittest import mock

import pytest
from scan_arguments import create_arguments
from test_corpus import list_texts
from test_excluded_text import print_texts, write_text
from test_exclusions import EXCLUSIONS_PATH, PUBLIC, enter_directory, scan_texts

from sparsemerge.commands.scan import list_exclusions, open_corpus
from sparsemerge.documents.selection import Selection

__all__ = ["enter_directory"]

CLAUSES = [
    "Vanterra shall pay $48,500,000 on closing.",
    'This Agreement is between Vanterra Holdings, Inc. ("Vanterra") and Margaret Okonkwo. The price is $48,500,000.',
    "Okonkwo owes $1,250 or at most $48,500,000.",
]


def write_records(name, pairs):
    Path("data", name).write_text("\n".join(json.dumps({"contract": group, "text": text}) for group, text in pairs))


def test_records_of_a_contract_share_their_pseudonyms():
    write_records("a.jsonl", [(group, f"{group}: {text}") for text in CLAUSES for group in ("K1", "K2")])
    write_records("b.jsonl", [("K1", "K1: Liability ends at $48,500,000.")])
    texts = scan_texts(pseudonymize=["names", "amounts"]) - PUBLIC
    assert len(texts) == 7 and not re.search("Vanterra|Okonkwo", "".join(texts))
    prices = []
    for group in ("K1", "K2"):
        text = "\n".join(text for text in texts if text.startswith(group))
        assert re.search(r"(\w+) shall pay", text)[1] == re.search(r'\("(\w+)"\)', text)[1]
        prices.append(set(re.findall(r"\$\d\d,\d{3},\d{3}", text)))
    assert [len(items) for items in prices] == [1, 1]


def test_name_is_replaced_in_the_records_of_another_file(capsys):
    write_records("a.jsonl", [("K1", 'This Agreement is made with Zanzibar Holdings Ltd ("Zanzibar").')])
    write_records("b.jsonl", [("K1", "Zanzibar shall pay on closing.")])
    assert "Zanzibar" not in "".join(texts := scan_texts(pseudonymize=["names"]))
    assert re.search(r"(\w+) shall pay", text := "\n".join(texts))[1] == re.search(r'\("(\w+)"\)', text)[1]
    assert set(print_texts(capsys, pseudonymize=["names"])) == texts


@pytest.fixture(name="analyzed_texts")
def replace_name_model(monkeypatch):
    """A name is a word in quotation marks."""

    def iterate_names(pseudonymizer, text):
        with Path("analyzed.txt").open("a") as file:
            file.write(f"{text}\n")
        return ((name, "ORG") for name in re.findall(r'"(\w+)"', text))

    monkeypatch.setattr("sparsemerge.redaction.names.NamePseudonymizer._iterate_names", iterate_names)
    return Path("analyzed.txt")


@pytest.mark.parametrize("seed", range(4))
def test_name_that_any_file_defines_is_replaced_in_its_contract_after_each_change(seed, analyzed_texts):
    generator, files = random.Random(seed), {}
    with open_corpus(create_arguments(pseudonymize=["names"])) as corpus:
        lines = list_exclusions(create_arguments())
        for step in range(12):
            name, groups = f"{generator.randrange(4)}.jsonl", generator.sample("ABCDEF", 2)
            forms = generator.choices(['{} {}: "Zq{}x"', "{} {}: Zq{}x pays"], [1, 3], k=2)
            files[name] = [(group, form.format(step, group, group)) for group, form in zip(groups, forms, strict=True)]
            write_records(name, files[name])
            corpus.scan_files(Path("data"), lines, paths={bytes(Path("data", name).absolute())} if seed % 2 else None)
            defined_names = re.findall(r'"(Zq\wx)"', " ".join(text for pairs in files.values() for _, text in pairs))
            assert len(texts := list_texts(corpus) - PUBLIC) == 2 * len(files)
            assert not [name for name in defined_names if name in " ".join(texts)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the names of a contract are not stored")
def test_name_stays_replaced_after_the_file_that_defines_it_is_deleted(analyzed_texts):
    write_records("a.jsonl", [("K1", 'with "Zqx"')])
    write_records("b.jsonl", [("K1", "Zqx pays")])
    scan_texts(pseudonymize=["names"])
    Path("data/a.jsonl").unlink()
    write_records("b.jsonl", [("K1", "Zqx pays rent")])
    assert "Zqx" not in " ".join(scan_texts(pseudonymize=["names"]))


def test_interrupted_scan_shares_the_names_later_and_analyzes_no_unrelated_file(analyzed_texts, monkeypatch):
    write_records("a.jsonl", [("K1", "Zqx pays")])
    write_records("c.jsonl", [("K2", "unrelated")])
    write_records("d.jsonl", [("K2", "also unrelated")])
    scan_texts(pseudonymize=["names"])
    analyzed_texts.unlink()
    write_records("b.jsonl", [("K1", 'with "Zqx"')])
    with monkeypatch.context() as context, pytest.raises(KeyboardInterrupt):
        context.setattr(Selection, "share_names", mock.Mock(side_effect=KeyboardInterrupt))
        scan_texts(pseudonymize=["names"])
    assert "Zqx" not in " ".join(scan_texts(pseudonymize=["names"]))
    assert "unrelated" not in analyzed_texts.read_text()
    analyzed_texts.unlink()
    scan_texts(pseudonymize=["names"])
    assert not analyzed_texts.exists()


@pytest.mark.parametrize("has_groups", [False, True])
def test_drafts_with_different_pseudonyms_are_one_privacy_unit(has_groups):
    generator = random.Random(0)
    schedule = " ".join(f"item {row} costs ${generator.randrange(1000, 90000):,} net" for row in range(80))
    for draft in range(5):
        if has_groups:
            write_records(f"{draft}.jsonl", [(f"K{draft}", f"Draft {draft}: {schedule}")])
        else:
            write_text(f"data/{draft}.txt", f"Draft {draft}: {schedule}")
    with open_corpus(create_arguments(pseudonymize=["amounts"])) as corpus:
        assert len(corpus.list_privacy_units("text", are_distinct=False)) <= len(PUBLIC) + 1


def test_deleted_term_is_redacted_until_its_list_is_lifted(capfd, caplog):
    write_text("data/a.txt", "Acme pays Bolt")
    (path := Path("terms.txt").absolute()).write_text("Acme\nBolt\n")
    EXCLUSIONS_PATH.write_text(f"redact: {path}\n")
    assert scan_texts() == PUBLIC | {"[REDACTED] pays [REDACTED]"}
    path.write_text("Bolt\n")
    assert print_texts(capfd) == scan_texts() == PUBLIC | {"[REDACTED] pays [REDACTED]"}
    assert caplog.text.count("1 terms were deleted") == 1
    EXCLUSIONS_PATH.write_text(f"lifted: redact: {path}\n")
    assert scan_texts(redact=[path]) == scan_texts(redact=[path]) == PUBLIC | {"Acme pays [REDACTED]"}
