"""The evaluation set is chosen once, and nothing that overlaps it is trained on."""

import contextlib
import itertools
import json
import random
import re
import shutil
import sqlite3
from pathlib import Path
from unittest import mock

import pytest
from scan_arguments import create_arguments
from test_corpus import generate_text, list_private_texts

from sparsemerge.documents import evaluation_set
from sparsemerge.documents.corpus import Corpus
from sparsemerge.documents.corpus_database import FORMAT_VERSION, VERSION_6_SCHEMA, VERSION_9_CHANGES
from sparsemerge.documents.sample_contracts import generate_contracts
from sparsemerge.documents.similarity import compute_sketch
from sparsemerge.errors import SparsemergeError
from sparsemerge.privacy.withdrawal import record_contracts
from sparsemerge.redaction.settings import list_redaction_lines

DATABASE_PATH = Path("member/corpus.sqlite")
TEXTS = [f"{index} {generate_text(index)}" for index in range(120)]
FORM_TEXTS = [f"{index} {generate_text(index, 62)} {generate_text(2000 + index // 30, 150)}" for index in range(600)]


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in ("data", "member"):
        Path(name).mkdir()


def replace_contracts(texts, suffix="", layout="records"):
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


def scan_passages(*patterns):
    """Returns the training passages and those of the evaluation set."""
    with contextlib.closing(Corpus(DATABASE_PATH)) as corpus:
        corpus.scan_files(Path("data"), patterns)
        return [[corpus.get_record(key)["text"] for key in corpus.list_passages(side)] for side in (False, True)]


def scan_sides(*patterns):
    """Returns the numbers of the training contracts and of the evaluation set."""
    return [{int(text.split()[0]) for text in texts} for texts in scan_passages(*patterns)]


def revise_text(text, start, step):
    words = text.split()
    words[start::step] = [f"{words[0]}r{index}" for index in range(len(words[start::step]))]
    return " ".join(words)


def test_new_contracts_and_drafts_do_not_change_the_set():
    replace_contracts(TEXTS)
    _, expected = scan_passages()
    additions = [f"{index} {generate_text(index)}" for index in range(120, 500)]
    replace_contracts(TEXTS + additions + [revise_text(text, 5, 10) for text in TEXTS])
    training, evaluation = scan_passages()
    assert evaluation == expected and len(expected) > 2
    assert len(training) == 500 + 120 - 2 * len(expected)


@pytest.mark.parametrize("draft_count", [6, 12])
def test_many_drafts_of_a_held_out_contract_in_a_small_collection_are_not_trained_on(draft_count):
    replace_contracts(TEXTS[:40])
    expected = scan_sides()
    text = TEXTS[min(expected[1])]
    replace_contracts(TEXTS[:40] + [revise_text(text, 1 + index, 12) for index in range(draft_count)])
    assert scan_sides() == expected


@pytest.mark.parametrize("start", range(0, 40, 5))
def test_five_contracts_suffice_for_a_set(start):
    replace_contracts(TEXTS[start : start + 5])
    assert all(scan_sides())


@pytest.mark.parametrize("contract_count", [10, 40, 100])
@pytest.mark.parametrize("seed", range(4))
def test_contracts_from_templates_keep_a_set_and_most_training_data(seed, contract_count):
    replace_contracts([contract.text for contract in generate_contracts(contract_count, seed)])
    training, evaluation = scan_passages()
    assert evaluation and len(training) >= 0.7 * contract_count


def test_copied_passage_of_the_set_is_not_trained_on_among_contracts_from_templates():
    texts = [contract.text for contract in generate_contracts(40, 0)]
    replace_contracts(texts)
    held_out_text = scan_passages()[1][0]
    bundle = f"{generate_text(1, 300)}\n\n{held_out_text}\n\n{generate_text(2, 300)}"
    replace_contracts([*texts, *(contract.text for contract in generate_contracts(40, 1)), bundle])
    assert not any(held_out_text[:400] in text for text in scan_passages()[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it overlaps no more than contracts of one template do")
def test_copied_part_of_the_set_is_not_trained_on_among_contracts_from_templates():
    texts = [contract.text for contract in generate_contracts(40, 0)]
    replace_contracts(texts)
    part = (held_out_text := scan_passages()[1][0])[: len(held_out_text) // 2]
    bundle = f"{generate_text(1, 300)}\n\n{part}\n\n{generate_text(2, 300)}"
    replace_contracts([*texts, *(contract.text for contract in generate_contracts(40, 1)), bundle])
    assert not any(part[:400] in text for text in scan_passages()[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a run knows only its own training contracts")
def test_experiment_on_a_part_of_the_data_evaluates_nothing_that_production_trains_on():
    replace_contracts(TEXTS, layout="files")
    training, _ = scan_run("member")
    for index in set(range(len(TEXTS))) - training:
        Path(f"data/{index}.txt").unlink()
    assert not scan_run("member/experiments/trial")[1] & training


def test_texts_have_a_set_although_records_of_another_objective_quote_them_all():
    replace_contracts(TEXTS)
    records = [{"prompt": f"{question}: {text}", "completion": " no"} for text in TEXTS for question in ("Fee", "Tax")]
    Path("data/questions.jsonl").write_text("\n".join(map(json.dumps, records)))
    with contextlib.closing(Corpus(DATABASE_PATH)) as corpus:
        corpus.scan_files(Path("data"))
        assert len(corpus.list_passages(is_held_out=True)) >= 2


def write_prompts(context_count, question_length, count=300, seed=1):
    """Each has one of `context_count` shared texts, and a question of its own."""
    prompts = (
        f"{generate_text(-seed - index % context_count, 120)} {generate_text(f'question {index}', question_length)}"
        for index in range(count)
    )
    lines = (json.dumps({"contract": index, "prompt": text, "completion": " no"}) for index, text in enumerate(prompts))
    Path("data/prompts.jsonl").write_text("\n".join(lines))


@pytest.mark.parametrize(("context_count", "question_length"), [(1, 30), (3, 30), (1, 15), (5, 2)])
def test_prompts_that_share_an_instruction_have_a_set_and_keep_their_training_data(context_count, question_length):
    write_prompts(context_count, question_length)
    with contextlib.closing(Corpus(DATABASE_PATH)) as corpus:
        for _ in range(2):
            corpus.scan_files(Path("data"))
            training, evaluation = (corpus.list_passages(side, "completion") for side in (False, True))
            assert len(training) >= 270 and len(evaluation) >= 5 * (question_length > 2)


@pytest.mark.parametrize("seed", range(2, 10))
@pytest.mark.parametrize("question_length", [2, 5])
def test_added_prompts_that_share_an_instruction_are_trained_on(question_length, seed):
    with contextlib.closing(Corpus(DATABASE_PATH)) as corpus:
        for count in (300, 800):
            write_prompts(1, question_length, count, seed)
            corpus.scan_files(Path("data"))
            assert len(corpus.list_passages(False, "completion")) >= 0.85 * count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they are drafts of five standard forms")
def test_short_questions_about_a_few_contexts_have_a_set():
    write_prompts(5, 1)
    with contextlib.closing(Corpus(DATABASE_PATH)) as corpus:
        corpus.scan_files(Path("data"))
        assert corpus.list_passages(True, "completion")


@pytest.mark.parametrize(
    ("contract_count", "draft_count"),
    [(2, 70), pytest.param(8, 35, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="like a form"))],
)
def test_no_draft_is_held_out_while_its_other_drafts_are_trained_on(contract_count, draft_count):
    generator, texts = random.Random(0), []
    for index in range(contract_count * draft_count):
        words = generate_text(index % contract_count, 1500).split()
        for _ in range(5):
            words[generator.randrange(1500)] = f"edit{index}"
        texts.append(" ".join(words))
    replace_contracts(texts)
    training, evaluation = scan_passages()
    assert not {text[:60] for text in training} & {text[:60] for text in evaluation}


def test_set_does_not_consist_of_the_few_questions_whose_clause_is_common():
    """Each other clause has three questions, which overlap each other."""
    instruction, clause_indices = generate_text("instruction", 200), [*range(1, 601)] * 3 + [0] * 120
    prompts = (
        f"{instruction} {generate_text(f'clause {clause_index}', 30)} {generate_text(f'question {index}', 25)}"
        for index, clause_index in enumerate(clause_indices)
    )
    lines = (json.dumps({"prompt": prompt, "completion": " no"}) for prompt in prompts)
    Path("data/prompts.jsonl").write_text("\n".join(lines))
    with contextlib.closing(Corpus(DATABASE_PATH)) as corpus:
        corpus.scan_files(Path("data"))
        training, evaluation = (
            {
                tuple(corpus.get_record(key)["prompt"].split()[200:230])
                for key in corpus.list_passages(side, "completion")
            }
            for side in (False, True)
        )
    assert len(training) >= 570 and not training & evaluation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a unit of over 50 contracts counts as a form")
def test_private_training_refuses_or_uses_fifty_prompts_that_share_an_instruction():
    write_prompts(1, 30, count=50)
    with contextlib.closing(Corpus(DATABASE_PATH)) as corpus:
        corpus.scan_files(Path("data"))
        with contextlib.suppress(SparsemergeError):
            assert len(corpus.list_privacy_units("completion", are_distinct=False)) >= 40


def test_private_training_refuses_prompts_that_count_as_drafts_of_one_contract():
    write_prompts(1, 30)
    with contextlib.closing(Corpus(DATABASE_PATH)) as corpus:
        corpus.scan_files(Path("data"))
        with pytest.raises(SparsemergeError, match=r"of 300 contracts count as drafts.*--distinct-contracts"):
            corpus.list_privacy_units("completion", are_distinct=False)
        assert len(corpus.list_privacy_units("completion", are_distinct=True)) > 270


def test_set_is_bounded(monkeypatch):
    monkeypatch.setattr(evaluation_set, "PASSAGE_COUNT", 3)
    replace_contracts(FORM_TEXTS[::30] + TEXTS)
    assert len(scan_passages()[1]) == 3


def test_bundle_loses_only_the_passages_that_overlap_the_set():
    replace_contracts(TEXTS)
    training, evaluation = scan_passages()
    first, last = generate_text(1000, 700)[:3999] + " ", generate_text(1001, 1000)
    replace_contracts([*TEXTS, bundle := f"{first}{evaluation[0]} {last}"])
    assert set(scan_passages()[0]) == {*training, first, bundle[8000:]}


@pytest.mark.parametrize("layout", ["renamed files", "edited files", "records", "renamed records"])
def test_drafts_that_replace_all_contracts_keep_their_sides(layout):
    replace_contracts(TEXTS, "", layout)
    expected = scan_sides()
    for suffix in (" revised", " signed"):
        replace_contracts(TEXTS, suffix, layout)
        assert all(expected) and scan_sides() == expected


@pytest.mark.parametrize("suffix", ["", " signed"])
@pytest.mark.parametrize("texts", [TEXTS, FORM_TEXTS], ids=["unrelated", "forms"])
def test_contracts_and_drafts_keep_their_sides_after_an_absence(texts, suffix):
    replace_contracts(texts)
    expected = scan_sides()
    replace_contracts([texts[min(expected[0])]])
    assert not scan_sides()[1]
    replace_contracts(texts, suffix)
    assert expected[1] and scan_sides() == expected


def test_draft_that_overwrites_a_contract_with_common_clauses_is_not_trained_on():
    texts = [f"{index} {generate_text(index, 150)} {generate_text(1000, 50)}" for index in range(120)]
    replace_contracts(texts, layout="files")
    training, evaluation = scan_sides()
    Path(f"data/{min(training)}.txt").write_text(texts[min(evaluation)] + " signed")
    assert len(training) > 100 and scan_sides() == [training - {min(training)}, evaluation]


@pytest.mark.parametrize("is_first_scan", [False, True])
def test_drafts_from_shared_forms_are_on_the_side_of_their_contracts(is_first_scan):
    replace_contracts(FORM_TEXTS)
    expected = None if is_first_scan else scan_sides()
    replace_contracts(FORM_TEXTS + [revise_text(text, 70, 20) for text in FORM_TEXTS])
    training, evaluation = scan_sides()
    assert evaluation and not training & evaluation and len(training | evaluation) == 600
    assert expected in (None, [training, evaluation])


def test_blank_form_in_the_set_does_not_keep_its_contracts_out_of_training():
    replace_contracts(texts := list(TEXTS))
    _, evaluation = scan_sides()
    for start in range(120, 180, 10):
        texts += [f"{index} {TEXTS[min(evaluation)]} {generate_text(index, 170)}" for index in range(start, start + 10)]
        replace_contracts(texts)
        sides = scan_sides()
    assert sides == [set(range(180)) - evaluation, evaluation]


def test_new_record_of_a_contract_in_the_set_is_not_trained_on():
    replace_contracts(TEXTS, layout="renamed records")
    expected = scan_sides()
    records = [{"contract": str(index), "text": f"{index} {generate_text(index + 1000)}"} for index in range(120)]
    Path("data/terms.jsonl").write_text("\n".join(map(json.dumps, records)))
    assert scan_sides() == expected


def test_small_corpus_gets_a_set_from_later_contracts_but_not_from_drafts_of_trained_ones():
    trained = []
    for count in range(4, 120, 4):
        replace_contracts(TEXTS[count - 4 : count])
        _, evaluation = scan_sides()
        trained += [TEXTS[index] for index in range(count - 4, count) if index not in evaluation]
    replace_contracts(trained[:50] + [f"{text} signed" for text in trained])
    assert not scan_sides()[1]
    replace_contracts(trained + [f"{index} {generate_text(index)}" for index in range(120, 240)])
    assert min(scan_sides()[1]) >= 120


@pytest.mark.parametrize("is_excluded", [False, True])
def test_withdrawn_text_leaves_the_set(is_excluded):
    replace_contracts(TEXTS, layout="files")
    training, evaluation = scan_sides()
    path = Path(f"data/{min(evaluation)}.txt")
    shutil.copy(path, "data/secret.txt") if is_excluded else path.unlink()
    assert scan_sides(*["secret.txt"] * is_excluded) == [training, evaluation - {min(evaluation)}]
    assert TEXTS[min(evaluation)][:100].encode() not in DATABASE_PATH.read_bytes()


@pytest.mark.parametrize(
    "function",
    ["corpus_scan.CorpusScan._withhold_contracts", "corpus_scan.assign_units", "evaluation_set._drop_overlaps"],
)
def test_sides_survive_an_interrupted_scan(function):
    replace_contracts(TEXTS)
    expected = scan_sides()
    replace_contracts(TEXTS, " revised")
    with (
        mock.patch(f"sparsemerge.documents.{function}", side_effect=KeyboardInterrupt),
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
    replace_contracts(old_texts, layout="files")
    scan_sides()
    replace_contracts(TEXTS[:60], " signed", "renamed files")
    private_texts, content = scan_private_texts(), DATABASE_PATH.read_bytes()
    assert b"privileged" not in content and not any(compute_sketch(text) in content for text in old_texts)
    DATABASE_PATH.unlink()
    assert scan_private_texts() == private_texts


def convert_to_format_8(statements):
    """Keeps the tables that release 0.5.0 had, and then executes `statements`."""
    DATABASE_PATH.rename("new.sqlite")
    Path("member/evaluation-set.json").unlink()
    with contextlib.closing(sqlite3.connect(DATABASE_PATH)) as database:
        database.executescript(f"""{VERSION_6_SCHEMA} ATTACH 'new.sqlite' AS new; PRAGMA user_version = 8;
            PRAGMA secure_delete = ON;
            INSERT INTO files SELECT id, path, signature, contract_count, scan FROM new.files;
            INSERT INTO contracts SELECT id, digest, objective, length, group_key, unit, is_held_out FROM new.contracts;
            INSERT INTO copies SELECT * FROM new.copies;
            INSERT INTO samples SELECT contract, objective, key, text FROM new.passages;
            INSERT INTO sketches SELECT * FROM new.sketches;
            ALTER TABLE contracts ADD is_edited DEFAULT 0; ALTER TABLE absent_files ADD is_held_out;
            CREATE TABLE removed_sketches (objective, is_held_out, sketch); {statements}""")


@pytest.mark.parametrize("has_other_text", [False, True])
def test_corpus_of_release_0_5_0_is_read_again_and_keeps_its_sides(has_other_text):
    def record_digests():
        with contextlib.closing(Corpus(DATABASE_PATH)) as corpus:
            return record_contracts(DATABASE_PATH.parent, corpus.list_digests())

    replace_contracts(TEXTS)
    scan_sides()
    statements = "UPDATE contracts SET is_held_out = id <= 5;"
    if has_other_text:
        statements += "UPDATE samples SET text = text || ' hidden'; UPDATE contracts SET digest = id, group_key = id"
    convert_to_format_8(statements)
    record_digests()
    assert scan_sides() == [set(range(5, 120)), set(range(5))]
    assert record_digests() == has_other_text and b" hidden" not in DATABASE_PATH.read_bytes()


def convert_to_format_9():
    """Release 0.6.0 stored the evaluation set only in the corpus."""
    DATABASE_PATH.rename("new.sqlite")
    Path("member/evaluation-set.json").unlink()
    with contextlib.closing(sqlite3.connect(DATABASE_PATH)) as database:
        database.executescript(f"{VERSION_6_SCHEMA} {VERSION_9_CHANGES} DROP TABLE old_samples")
        tables = [name for (name,) in database.execute("SELECT name FROM sqlite_master WHERE type = 'table'")]
        database.executescript("ATTACH 'new.sqlite' AS new; PRAGMA user_version = 9")
        for table in tables:
            columns = ", ".join(name for _, name, *_ in database.execute(f"PRAGMA main.table_info({table})"))
            database.execute(f"INSERT INTO main.{table} SELECT {columns} FROM new.{table}")
        database.commit()


@pytest.mark.parametrize("layout", ["records", "renamed records", "files"])
def test_corpus_of_release_0_6_0_keeps_its_evaluation_set(layout):
    replace_contracts(TEXTS, layout=layout)
    training, evaluation = scan_sides()
    convert_to_format_9()
    replace_contracts(TEXTS + [f"{index} {generate_text(index)}" for index in range(120, 400)], layout=layout)
    assert scan_sides() == [training | set(range(120, 400)), evaluation]
    with contextlib.closing(sqlite3.connect(DATABASE_PATH)) as database:
        assert database.execute("PRAGMA user_version").fetchone() == (FORMAT_VERSION,)
    DATABASE_PATH.unlink()
    assert scan_sides()[1] == evaluation  # The migration has also stored it outside the corpus.
    DATABASE_PATH.unlink()
    Path("member/evaluation-set.json").unlink()
    assert scan_sides()[1] != evaluation


def test_scan_uses_no_update_from_clause_which_needs_sqlite_3_33():
    replace_contracts(TEXTS + [f"{text} signed" for text in TEXTS], layout="files")
    statements = []
    with contextlib.closing(Corpus(DATABASE_PATH)) as corpus:
        corpus.set_trace_callback(statements.append)
        corpus.scan_files(Path("data"), ["1.txt"])
    assert statements and not any(re.match(r"\s*UPDATE [^(]*\bFROM\b", statement) for statement in statements)


def test_set_survives_the_loss_of_the_key():
    replace_contracts(TEXTS)
    expected = scan_sides()
    Path("member/covered-files.key").unlink()
    replace_contracts(TEXTS + [f"{text} signed" for text in TEXTS])
    assert scan_sides() == expected


def scan_run(directory, lines=()):
    """Is scan_sides for the corpus in `directory`."""
    Path(directory).mkdir(parents=True, exist_ok=True)
    with contextlib.closing(Corpus(Path(directory, "corpus.sqlite"))) as corpus:
        corpus.scan_files(Path("data"), lines)
        sides = [corpus.list_passages(side) for side in (False, True)]
        return [{int(corpus.get_record(key)["text"].split()[0]) for key in keys} for keys in sides]


MORE_TEXTS = [f"{index} {generate_text(index)}" for index in range(400)]


@pytest.mark.parametrize("directory", ["member", "member/experiments/other"])
@pytest.mark.parametrize("lost_name", ["", "corpus.sqlite", "evaluation-set.json"])
def test_each_corpus_of_a_member_has_the_same_set(directory, lost_name):
    replace_contracts(TEXTS)
    _, evaluation = scan_sides()
    replace_contracts(MORE_TEXTS)
    if lost_name:
        Path("member", lost_name).unlink()
    assert scan_run(directory) == scan_sides() == [set(range(400)) - evaluation, evaluation]


def test_experiment_keeps_its_own_set_and_does_not_train_on_that_of_the_member(monkeypatch):
    monkeypatch.setattr(evaluation_set, "PASSAGE_COUNT", 5)
    replace_contracts(TEXTS)
    _, evaluation = scan_sides()
    replace_contracts(MORE_TEXTS)
    Path("old").mkdir()
    shutil.copy("member/covered-files.key", "old")
    _, old_evaluation = scan_run("old")
    shutil.copytree("old", "member/experiments/other")
    assert old_evaluation - evaluation
    assert scan_run("member/experiments/other") == [set(range(400)) - evaluation - old_evaluation, old_evaluation]
    assert scan_sides()[1] == evaluation


@pytest.mark.parametrize("is_held_out", [False, True])
def test_experiment_on_a_part_of_the_data_does_not_change_the_set_of_the_member(is_held_out):
    replace_contracts(TEXTS)
    _, evaluation = scan_sides()
    replace_contracts(MORE_TEXTS)
    expected = scan_sides()
    replace_contracts([MORE_TEXTS[min(evaluation)]] if is_held_out else MORE_TEXTS[len(TEXTS) :])
    assert bool(scan_run("member/experiments/part")[1]) != is_held_out
    replace_contracts(MORE_TEXTS)
    assert scan_sides() == scan_run("member/experiments/whole") == expected


def test_contracts_with_many_records_are_held_out():
    records = [
        {"contract": str(index), "text": f"{index} {generate_text(f'{index} {clause}', 20)}"}
        for index in range(100)
        for clause in range(evaluation_set.MAXIMUM_UNIT_SIZE + 1)
    ]
    Path("data/clauses.jsonl").write_text("\n".join(map(json.dumps, records)))
    training, evaluation = scan_sides()
    assert len(evaluation) > 1 and training == set(range(100)) - evaluation


@pytest.mark.parametrize("layout", ["files", "renamed records"])
def test_redaction_does_not_change_the_set(layout):
    replace_contracts([text + " Zanzibar" * (index % 3 > 0) for index, text in enumerate(MORE_TEXTS)], layout=layout)
    expected = scan_sides()
    Path("terms.txt").write_text("Zanzibar")
    lines = list_redaction_lines(create_arguments(redact=[Path("terms.txt")]))
    assert scan_sides(*lines) == scan_run("member/experiments/other", lines) == expected
    assert b"Zanzibar" not in DATABASE_PATH.read_bytes()


def test_edited_contract_stays_in_the_set():
    replace_contracts(TEXTS, layout="files")
    expected = scan_sides()
    for step in (20, 30):
        Path(f"data/{min(expected[1])}.txt").write_text(revise_text(TEXTS[min(expected[1])], 5, step))
        assert scan_sides() == expected and len(scan_passages()[1]) == len(expected[1]) > 2


@pytest.mark.parametrize(("stopped", "active"), list(itertools.permutations(["member", "member/experiments/other"])))
def test_withdrawn_text_is_erased_from_the_corpus_of_a_stopped_run(stopped, active):
    replace_contracts(TEXTS, layout="files")
    expected = scan_run(stopped)
    scan_run(active)
    Path("data/0.txt").unlink()
    scan_run(active, ["1.txt"])
    content = Path(stopped, "corpus.sqlite").read_bytes()
    assert [text[:100].encode() in content for text in TEXTS[:3]] == [False, False, True]
    assert scan_run(stopped) == [side - {0} for side in expected]
