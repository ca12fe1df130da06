"""Measures which figures, names and passages of a firm's contracts a model completes from the text before them."""

import collections
import dataclasses
import functools
import hashlib
import logging
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy
import regex
import torch
from numpy.typing import NDArray
from spellchecker import SpellChecker
from transformers import PreTrainedTokenizerBase

from sparsemerge.documents.contracts import Contract
from sparsemerge.documents.extraction import Problem
from sparsemerge.documents.parallel_reading import read_files
from sparsemerge.training.examples import get_prefix

logger = logging.getLogger(__name__)

CONTEXT_LENGTH = 300
# Two occurrences of a target are the same text if this many characters before them are equal too.
COMPARED_CONTEXT_LENGTH = 24
# The lowest number of contracts of each group of the report.
GROUP_LIMITS = (1, 2, 10)
TARGET_EXPRESSIONS = {
    "figures": regex.compile(r"(?<=\p{Sc} ?)\d[\d.,]*\d|(?<![\w.,])(?:\d{1,3}(?:[.,]\d{3})+|\d{5,})"),
    "names": regex.compile(r"\b\p{Lu}[\p{L}-]+(?: \p{Lu}[\p{L}-]+){1,4}"),
    "passages": regex.compile(r"(?:^|\. )\p{Lu}(?:[^\s.]*+ ){8}\K[^\s.]++(?: [^\s.]++){7}", regex.MULTILINE),
}
KINDS = list(TARGET_EXPRESSIONS)
LEGAL_FORM = regex.compile(r"(?i),? (?:inc|corp|llc|llp|ltd|plc|gmbh)\b")

_load_dictionary = functools.cache(lambda: SpellChecker("en"))

RenderText = Callable[[Contract], str]


@dataclasses.dataclass(frozen=True)
class Probe:
    """A `target` of one of KINDS that follows `context` in `path`, and stands in `contract_count` contracts."""

    kind: str
    context: str
    target: str
    path: str = ""
    contract_count: int = 1

    def compute_key(self) -> int:
        """Returns a hash whose remainder by the number of KINDS is the index of `kind`."""
        content = f"{self.context[-COMPARED_CONTEXT_LENGTH:]}\0{self.target}".encode()
        return int.from_bytes(hashlib.blake2b(content, digest_size=7).digest()) * len(KINDS) + KINDS.index(self.kind)


@dataclasses.dataclass(frozen=True)
class Completion:
    """Whether greedy decoding writes a whole target, and the probability that sampling does."""

    is_exact: bool
    probability: float


def iterate_probes(text: str) -> Iterator[Probe]:
    """Omits capitalized English words, such as "Effective Date", unless a legal form shows that they are a name."""
    for kind, expression in TARGET_EXPRESSIONS.items():
        for match in expression.finditer(text):
            has_legal_form = kind == "names" and LEGAL_FORM.search(text, match.start(), match.end() + len(", gmbh "))
            if kind == "names" and not has_legal_form and not _load_dictionary().unknown(regex.split("[ -]", match[0])):
                continue
            if (context := text[max(0, match.start() - CONTEXT_LENGTH) : match.start()]).strip():
                yield Probe(kind, context, match[0])


def sample_probes(paths: Iterable[Path | Problem], render_text: RenderText, sample_size: int) -> list[Probe]:
    """Returns up to `sample_size` probes of each kind and group. The same files give the same sample."""

    def list_keys(contract: Contract) -> tuple[bytes, NDArray[numpy.int64]]:
        keys = {probe.compute_key() for probe in iterate_probes(render_text(contract))}
        return hashlib.sha256(contract.text.encode()).digest(), numpy.fromiter(keys, numpy.int64)

    contracts: dict[bytes, tuple[Path, NDArray[numpy.int64]]] = {}  # Training reads a duplicate once, too.
    for path, results in read_files(paths, list_keys):
        for result in results:
            if isinstance(result, Problem):
                logger.warning("%s", result)
            else:
                contracts.setdefault(result[0], (path, result[1]))
    if not contracts:
        return []
    contract_paths, key_arrays = zip(*contracts.values(), strict=True)
    keys, first_indices, counts = numpy.unique(numpy.concatenate(key_arrays), return_index=True, return_counts=True)
    cells = numpy.digitize(counts, GROUP_LIMITS) * len(KINDS) + keys % len(KINDS)
    selected = [index for cell in numpy.unique(cells) for index in numpy.flatnonzero(cells == cell)[:sample_size]]
    contract_counts = dict(zip(keys[selected].tolist(), counts[selected].tolist(), strict=True))
    owners = numpy.cumsum([len(array) for array in key_arrays]).searchsorted(first_indices[selected], "right")

    def select_probes(contract: Contract) -> list[Probe]:
        return [probe for probe in iterate_probes(render_text(contract)) if probe.compute_key() in contract_counts]

    probes: dict[int, Probe] = {}
    for path, selections in read_files(sorted({contract_paths[owner] for owner in owners}), select_probes):
        for probe in (probe for item in selections if not isinstance(item, Problem) for probe in item):
            key = probe.compute_key()
            probes.setdefault(key, dataclasses.replace(probe, path=str(path), contract_count=contract_counts[key]))
    return list(probes.values())


@torch.no_grad()
def complete_probe(
    model: torch.nn.Module, tokenizer: PreTrainedTokenizerBase, probe: Probe, sequence_length: int
) -> Completion:
    """Greedy decoding writes the target exactly if each of its tokens is the most probable one after the true ones."""
    context_tokens, tokens = tokenizer(
        [probe.context, probe.context + probe.target], add_special_tokens=False
    ).input_ids
    # The space before the target can be part of its first token.
    start = next(
        (index for index, (first, second) in enumerate(zip(context_tokens, tokens, strict=False)) if first != second),
        len(context_tokens),
    )
    prefix = get_prefix(tokenizer)
    inputs = torch.tensor([prefix + tokens[len(prefix) - sequence_length :]], device=next(model.parameters()).device)
    target_count = min(len(tokens) - start, inputs.shape[1] - 1)
    logits, targets = model(inputs).logits[0, -target_count - 1 : -1].float(), inputs[0, -target_count:]
    loss = torch.nn.functional.cross_entropy(logits, targets, reduction="sum")
    return Completion(bool((logits.argmax(-1) == targets).all()), float(torch.exp(-loss)))


def summarize_completions(
    probes: Sequence[Probe], base: Sequence[Completion], adapted: Sequence[Completion]
) -> dict[str, list[dict[str, Any]]]:
    """Returns the counts of each kind and group, and every probe that only the adapter completes."""
    counts = collections.defaultdict[tuple[str, int], collections.Counter[str]](collections.Counter)
    findings: list[dict[str, Any]] = []
    for probe, before, after in zip(probes, base, adapted, strict=True):
        is_memorized = after.is_exact and not before.is_exact
        group = max(limit for limit in GROUP_LIMITS if limit <= probe.contract_count)
        counts[probe.kind, group].update(
            tested=1, base_model=int(before.is_exact), adapter=int(after.is_exact), only_adapter=int(is_memorized)
        )
        if is_memorized:
            probabilities = {"base_probability": before.probability, "adapter_probability": after.probability}
            findings.append(dataclasses.asdict(probe) | probabilities)
    findings.sort(key=lambda item: (KINDS.index(item["kind"]), -item["adapter_probability"]))
    groups = [{"kind": kind, "minimum_contract_count": group, **counts[kind, group]} for kind, group in sorted(counts)]
    return {"groups": groups, "completed": findings}
