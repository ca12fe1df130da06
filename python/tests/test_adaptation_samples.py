"""The passages and models that a member evaluates, without a cluster."""

import itertools
import json
import random
import shutil
from unittest import mock

import peft
import pytest
from tiny_models import create_model
from transformers import AutoTokenizer

import sparsemerge
from sparsemerge.commands.adapt import create_parser
from sparsemerge.documents.corpus import Corpus
from sparsemerge.privacy.budget import Budget
from sparsemerge.privacy.ledger import store_own_budget
from sparsemerge.training import contract_adaptation, contract_training
from sparsemerge.training.examples import IGNORED_LABEL, ExampleEncoder
from sparsemerge.training.language_model import ModelOptions
from sparsemerge.training.passage_order import iterate_passage_keys
from sparsemerge.training.private_corpus_training import PrivateCorpusTraining
from sparsemerge.training.run_record import RunRecord
from sparsemerge.training.settings import TrainerSettings


@pytest.fixture
def corpus(tmp_path, base_directory):
    tokenizer, generator = AutoTokenizer.from_pretrained(base_directory), random.Random(0)
    sparsemerge.save_initial_adapter(create_model(base_directory), tokenizer, tmp_path / "adapter", sequence_length=32)
    (tmp_path / "data").mkdir()
    (tmp_path / "member").mkdir()
    shutil.move(tmp_path / "adapter", tmp_path / "member")
    for index in range(300):
        (tmp_path / "data" / f"{index}.txt").write_text(" ".join(f"w{generator.randrange(9999)}" for _ in range(100)))
    corpus = Corpus(tmp_path / "member" / "corpus.sqlite")
    corpus.scan_files(tmp_path / "data")
    yield corpus
    corpus.close()


def run_adaptation(corpus):
    options = ModelOptions.from_arguments(create_parser().parse_args(["--data=data", "--precision=float32"]))
    record = RunRecord("run", version=1, step_count=1)
    arguments = corpus.directory / "adapter", record, corpus, corpus.directory / "adapted", options
    return contract_adaptation.adapt_to_corpus(*arguments, batch_size=1, evaluation_token_count=256, trains_alone=False)


@pytest.fixture
def trained_keys(corpus):
    """Holds out more contracts, as revised drafts can be, and returns the passages that private training reads."""
    with corpus as database:
        database.execute("UPDATE contracts SET is_held_out = 1 WHERE id <= 10")
    units = corpus.list_privacy_units("text", False).tolist()
    trained_keys = {key for unit in units for key in corpus.list_group_passages("text", unit)}
    assert trained_keys.intersection(corpus.list_passages(True))
    return trained_keys


def test_private_member_evaluates_no_trained_passage(corpus, trained_keys):
    expected = set(corpus.list_passages(True)) - trained_keys
    store_own_budget(corpus.directory, Budget(8))
    with mock.patch.object(contract_adaptation, "_sample_examples", wraps=contract_adaptation._sample_examples) as spy:
        run_adaptation(corpus)
    assert {key for call in spy.call_args_list for keys in call.args[2] for key in keys} == expected
    assert set(corpus.list_passages(True, is_private=True)) == expected


@pytest.mark.parametrize(
    ("epsilon", "run_privacy", "ledger_status", "is_private"),
    [
        (None, None, None, False),
        (8, None, None, True),
        (None, {"epsilon": 8}, None, True),
        (None, None, {"epsilon": 8}, True),
    ],
)
def test_trainer_selects_private_held_out_passages(
    corpus, trained_keys, epsilon, run_privacy, ledger_status, is_private
):
    member = mock.Mock(directory=corpus.directory)
    member.get_run().privacy = run_privacy
    member.get_run().specification_path = corpus.directory / "specification.json"
    member.get_run().specification_path.write_text("{}")
    member.get_status.return_value = {"privacy": ledger_status}
    member.get_trainer_settings.return_value = TrainerSettings()
    member.get_run().contract_count = 0
    sample_examples = mock.Mock(side_effect=InterruptedError)  # The selection precedes the first round.
    with (
        mock.patch.multiple(
            contract_training,
            load_trainer=mock.Mock(return_value=(None, None)),
            ExampleEncoder=mock.DEFAULT,
            PositionCheckpoint=mock.DEFAULT,
            sample_examples=sample_examples,
        ),
        pytest.raises(InterruptedError),
    ):
        contract_training.train_on_corpus(
            member, member.get_run(), corpus, None, None, None, has_own_budget=bool(epsilon)
        )
    assert bool(trained_keys.intersection(sample_examples.call_args.args[2])) != is_private


def test_private_member_evaluates_no_passage_of_a_distinct_near_duplicate(corpus, tmp_path):
    generator = random.Random(1)
    for index in range(300):
        text = " ".join(f"w{generator.randrange(9999)}" for _ in range(1000))
        (tmp_path / "data" / f"{index}.txt").write_text(text)
        (tmp_path / "data" / f"{index}-signed.txt").write_text(text + " Signed by both parties.")
    corpus.scan_files(tmp_path / "data")
    units = corpus.list_privacy_units("text", are_distinct=True).tolist()
    trained_keys = {key for unit in units for key in corpus.list_group_passages("text", unit)}
    assert trained_keys.intersection(corpus.list_passages(True))
    evaluated_keys = set(corpus.list_passages(True, is_private=True))
    assert evaluated_keys and not evaluated_keys & trained_keys
    assert {key for keys in corpus.list_held_out_units("text", -1, is_private=True) for key in keys} == evaluated_keys


def test_mixed_objective_draws_each_record_once_per_pass_and_evaluates_both_kinds(corpus, base_directory, tmp_path):
    conversations = (
        [{"role": role, "content": f"{role} {index}"} for role in ("user", "assistant")] for index in range(99)
    )
    (tmp_path / "data" / "chats.jsonl").write_text("\n".join(json.dumps({"messages": item}) for item in conversations))
    corpus.scan_files(tmp_path / "data")
    text_keys, chat_keys = corpus.list_passages(False, "text"), corpus.list_passages(False, "chat")
    keys = iterate_passage_keys(corpus, "text+chat", tmp_path / "position")
    assert chat_keys and sorted(itertools.islice(keys, len(text_keys + chat_keys))) == sorted(text_keys + chat_keys)
    encoder = ExampleEncoder(AutoTokenizer.from_pretrained(base_directory), 64)
    examples = contract_training.sample_held_out_examples(corpus, encoder, "text+chat", 4096, False)
    assert {example.labels[1] == IGNORED_LABEL for example in examples} == {False, True}
    with pytest.raises(sparsemerge.SparsemergeError, match="privacy needs one kind of records"):
        PrivateCorpusTraining(mock.Mock(), encoder, corpus, "text+chat", 1, True)


def test_base_loss_does_not_depend_on_the_adapter_initialization(corpus):
    expected = run_adaptation(corpus)["base"]["contract_losses"]
    config = peft.PeftConfig.from_pretrained(corpus.directory / "adapter")
    config.init_lora_weights = False
    config.save_pretrained(corpus.directory / "adapter")
    assert run_adaptation(corpus)["base"]["contract_losses"] == pytest.approx(expected, 1e-5)
