"""Splits contracts into training, validation and test examples. The split does not depend on the seed."""

import dataclasses
import hashlib
import logging
from collections import defaultdict

import numpy as np
from transformers import PreTrainedTokenizerBase

from sparsemerge.documents.contracts import Contract, Problem, read_contracts
from sparsemerge.documents.listing import Roots
from sparsemerge.errors import SparsemergeError
from sparsemerge.training.examples import get_prefix

logger = logging.getLogger(__name__)

# Of every SPLIT_PERIOD contracts in the order of their types, one is for validation and one for testing.
SPLIT_PERIOD, VALIDATION_OFFSET, TEST_OFFSET = 10, 2, 7
# Separates the positions of two contract types by more than any contract count.
TYPE_DISTANCE = 1 << 32
# The tokenizer's result takes far more memory per token than an array, so it gets this many records at a time.
TOKENIZER_BATCH_SIZE = 256


@dataclasses.dataclass(frozen=True)
class Examples:
    """Token sequences in the order of their contracts' positions.

    A position orders the contracts by type, so that close positions mean the same type.
    Language modeling has sequence_length + 1 tokens per row, no padding, and neither mask nor labels.
    """

    tokens: np.ndarray
    positions: np.ndarray
    attention_mask: np.ndarray | None = None
    labels: np.ndarray | None = None

    def __len__(self) -> int:
        return len(self.tokens)

    def select_rows(self, rows: np.ndarray) -> "Examples":
        """Returns the examples at the given indices or boolean mask."""
        return Examples(*(None if column is None else column[rows] for column in vars(self).values()))  # type: ignore[arg-type]

    def select_evenly(self, row_count: int) -> "Examples":
        """Returns at most `row_count` evenly spaced examples."""
        return self.select_rows(np.linspace(0, len(self) - 1, min(row_count, len(self))).astype(int))


@dataclasses.dataclass(frozen=True)
class Dataset:
    """Examples of three disjoint sets of contracts."""

    train: Examples
    validation: Examples
    test: Examples
    label_count: int


def load_dataset(
    roots: Roots,
    tokenizer: PreTrainedTokenizerBase,
    sequence_length: int,
    evaluation_tokens: int,
    has_labels: bool,
    contract_limit: int | None = None,
) -> Dataset:
    """Reads, deduplicates, tokenizes and splits the contracts. Records with ids `X#1`, `X#2` belong to contract X."""
    contracts = _read_unique_contracts(roots, contract_limit)
    type_indices = {name: index for index, name in enumerate(sorted({records[0].type for records in contracts}))}
    records = [record for contract_records in contracts for record in contract_records]
    positions = np.repeat(
        [type_indices[records[0].type] * TYPE_DISTANCE + index for index, records in enumerate(contracts)],
        [len(records) for records in contracts],
    )
    if has_labels:
        examples = _create_labeled_examples(records, positions, tokenizer, sequence_length)
    else:
        examples = _create_text_examples(records, positions, tokenizer, sequence_length)

    offsets = examples.positions % TYPE_DISTANCE % SPLIT_PERIOD
    is_validation, is_test = offsets == VALIDATION_OFFSET, offsets == TEST_OFFSET
    if not is_validation.any() or not is_test.any():
        raise SparsemergeError(f"the contracts of --data are too short for --sequence-length {sequence_length}")
    evaluation_count = max(1, evaluation_tokens // sequence_length)
    return Dataset(
        train=examples.select_rows(~is_validation & ~is_test),
        validation=examples.select_rows(is_validation).select_evenly(evaluation_count),
        test=examples.select_rows(is_test).select_evenly(evaluation_count),
        label_count=0 if examples.labels is None else int(examples.labels.max()) + 1,
    )


def _read_unique_contracts(roots: Roots, contract_limit: int | None) -> list[list[Contract]]:
    """Returns the records of each contract, with the contracts ordered by type and then by a digest of their text."""
    digests: dict[str, bytes] = {}
    seen_digests: set[bytes] = set()
    records: dict[str, list[Contract]] = defaultdict(list)
    problem_count = duplicate_count = 0
    for item in read_contracts(roots):
        if len(records) == contract_limit:
            logger.info("using only the first %d contracts", contract_limit)
            break
        if isinstance(item, Problem):
            logger.warning("%s", item)
            problem_count += 1
            continue
        if item.objective != "text":
            raise SparsemergeError(f"{item.identifier!r} is a {item.objective} record; the simulator reads only text")
        digest = hashlib.sha256(" ".join(item.text.lower().split()).encode()).digest()
        if digest in seen_digests:
            duplicate_count += 1
            continue
        seen_digests.add(digest)
        prefix, separator, suffix = item.identifier.rpartition("#")
        identifier = item.group or (prefix if separator and suffix.isdigit() else item.identifier)
        digests.setdefault(identifier, digest)
        records[identifier].append(item)
    logger.info("%d contracts; %d duplicates; %d problems", len(records), duplicate_count, problem_count)
    if len(records) < SPLIT_PERIOD:
        raise SparsemergeError(f"--data has {len(records)} distinct contracts, expected at least {SPLIT_PERIOD}")
    return [records[key] for key in sorted(records, key=lambda key: (records[key][0].type, digests[key]))]


def _create_text_examples(
    records: list[Contract], positions: np.ndarray, tokenizer: PreTrainedTokenizerBase, sequence_length: int
) -> Examples:
    prefix = np.array(get_prefix(tokenizer), np.int32)
    width = sequence_length + 1 - len(prefix)
    texts = [record.text for record in records]
    batches = (texts[start : start + TOKENIZER_BATCH_SIZE] for start in range(0, len(texts), TOKENIZER_BATCH_SIZE))
    encodings = (
        tokens for batch in batches for tokens in tokenizer(batch, add_special_tokens=False, verbose=False)["input_ids"]
    )
    parts = [np.array(tokens[: len(tokens) // width * width], np.int32).reshape(-1, width) for tokens in encodings]
    windows = np.concatenate(parts)
    return Examples(
        np.hstack([np.tile(prefix, (len(windows), 1)), windows]), np.repeat(positions, [len(part) for part in parts])
    )


def _create_labeled_examples(
    records: list[Contract], positions: np.ndarray, tokenizer: PreTrainedTokenizerBase, sequence_length: int
) -> Examples:
    for record in records:
        if record.label is None:
            raise SparsemergeError(f'{record.identifier!r} has no "label", which --task classification needs')
    encoding = tokenizer(
        [record.text for record in records],
        max_length=sequence_length,
        padding="max_length",
        truncation=True,
        return_tensors="np",
    )
    _, labels = np.unique([str(record.label) for record in records], return_inverse=True)
    return Examples(encoding["input_ids"], positions, encoding["attention_mask"], labels)
