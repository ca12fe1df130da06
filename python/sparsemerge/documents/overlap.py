"""Finds the contracts that overlap a withheld text: an excluded one, or one of the evaluation set.

journal/exclusion-by-content.md has the measurements behind the constants.
"""

import itertools
from collections.abc import Iterable, Iterator, Sequence

import numpy
from numpy.typing import NDArray

from sparsemerge.documents.fingerprints import FINGERPRINT_TYPE, Fingerprints

# A contract overlaps a text if they share this fraction of the fingerprints of either.
MINIMUM_OVERLAP = 0.2
# It also does if it quotes the text: MINIMUM_QUOTE_COUNT of QUOTE_LENGTH consecutive fingerprints, about 200 words.
QUOTE_LENGTH, MINIMUM_QUOTE_COUNT = 48, 30
MINIMUM_CONTAINED_SHARE = 0.9
# Bounds the work for a fingerprint that many texts have. It counts for the shortest ones.
MAXIMUM_TEXTS_PER_FINGERPRINT = 16
# A fingerprint is common if the contracts that have it reach a weight of COMMON_RATIO times that of the text's
# RARE_COUNT rarest fingerprints, within these bounds. Copies of the text raise the weights of all its fingerprints.
MINIMUM_COMMON_WEIGHT, MAXIMUM_COMMON_WEIGHT, COMMON_RATIO, RARE_COUNT = 16, 500, 6, 2
# That weight is also at most this multiple of the text's fingerprint count, because a short one can be a mere phrase.
LENGTH_RATIO = 8
# The weight of a contract that overlaps no text. Any other has the weight 1, because it can be a draft.
UNRELATED_WEIGHT = 4
# Of the fingerprints in which a contract differs from the texts. The fields of a form are new in each instance.
MINIMUM_OWN_FRACTION = 0.1
# select_hits searches for this many fingerprints at once.
BATCH_LENGTH = 8192

Indices = NDArray[numpy.intp]
Text = Sequence[Fingerprints]  # Of a document, or of each record with one "contract" value.


class OverlapIndex:
    """Maps fingerprints to the indices of `texts`."""

    def __init__(self, texts: Sequence[Text]) -> None:
        self._texts = texts
        self._digests = {int(record[0]): index for index, text in enumerate(texts) for record in text}
        samples = [numpy.unique(numpy.concatenate([record[1:] for record in text])) for text in texts]
        owners = numpy.argsort([len(item) for item in samples], kind="stable").astype(numpy.int32)
        values = numpy.concatenate([numpy.empty(0, FINGERPRINT_TYPE), *(samples[owner] for owner in owners)])
        order = values.argsort(kind="stable")
        self._owners = owners.repeat([len(samples[owner]) for owner in owners])[order]
        self._values, starts = numpy.unique(values[order], return_index=True)
        self._bounds = numpy.append(starts, len(order))  # The owners of each value are a slice of `_owners`.
        self._is_common = numpy.zeros(len(self._values), bool)
        self._own_counts = numpy.bincount(self._owners, minlength=len(texts))
        # A lookup in this bitmap rejects most other fingerprints without a binary search.
        self._bitmap = numpy.zeros(1 << (4 * len(self._values)).bit_length(), bool)
        self._bitmap[self._values & (len(self._bitmap) - 1)] = True

    def find_overlaps(self, fingerprints: Fingerprints) -> list[int]:
        """Returns the indices of the texts that the contract with `fingerprints` equals or overlaps."""
        owners = self._find_owners(*self._find_hits(fingerprints[1:]), len(fingerprints) - 1)
        return [self._digests[digest], *owners] if (digest := int(fingerprints[0])) in self._digests else owners

    def contains_text(self, fingerprints: Fingerprints) -> bool:
        """Reports whether the contract with `fingerprints` has nearly all that is not common in one of the texts."""
        hits = self._find_hits(fingerprints[1:])[1]
        owners = [self._owners[self._bounds[hit] : self._bounds[hit + 1]] for hit in hits[~self._is_common[hits]]]
        counts = numpy.bincount(numpy.concatenate([self._owners[:0], *owners]), minlength=len(self._texts))
        return bool((counts >= numpy.maximum(MINIMUM_CONTAINED_SHARE * self._own_counts, MINIMUM_QUOTE_COUNT)).any())

    def select_hits(self, contracts: Iterable[tuple[int, Fingerprints]]) -> Iterator[tuple[int, Fingerprints]]:
        """Omits the contracts that share no fingerprint with a text, much faster than find_overlaps rejects them."""
        batch, ends = [], [0]
        for contract in itertools.chain(contracts, [None]):
            if contract:
                batch.append(contract)
                ends.append(ends[-1] + len(contract[1]))
            if batch and (not contract or ends[-1] >= BATCH_LENGTH):
                values = numpy.concatenate([fingerprints for _, fingerprints in batch])
                is_hit = numpy.array([digest in self._digests for digest in values[ends[:-1]].tolist()])
                is_hit[numpy.searchsorted(ends, self._find_hits(values)[0], "right") - 1] = True
                yield from itertools.compress(batch, is_hit.tolist())
                batch, ends = [], [0]

    def has_hit(self, fingerprints: Fingerprints) -> bool:
        """Reports whether any of `fingerprints` belongs to a text and is not common."""
        return not self._is_common[self._find_hits(fingerprints[1:])[1]].all()

    def remove_quote(self, fingerprints: Fingerprints) -> Fingerprints:
        """Returns `fingerprints` without those of the texts, if under half and under QUOTE_LENGTH remain."""
        remainder = numpy.delete(fingerprints, self._find_hits(fingerprints[1:])[0] + 1)
        return remainder if len(remainder) < min(len(fingerprints) / 2, QUOTE_LENGTH) else fingerprints

    def remove_common_text(
        self, contracts: Iterable[Fingerprints], ratio: int = COMMON_RATIO
    ) -> list[list[Fingerprints]]:
        """Returns the texts without the fingerprints that many of `contracts` have, which no longer match."""
        weights = numpy.zeros(len(self._values), numpy.int32)
        variants, is_seen = [], numpy.zeros(min(max(128 * len(self._bitmap), 1 << 20), 1 << 28), bool)
        for _, fingerprints in self.select_hits(enumerate(contracts)):
            positions, hits = self._find_hits(sample := fingerprints[1:])
            if not (is_open := weights[hits] < MAXIMUM_COMMON_WEIGHT).any():
                continue
            if not self._find_owners(positions, hits, len(sample)):
                weights[hits[is_open]] += UNRELATED_WEIGHT
                continue
            remainder = (numpy.delete(sample, positions) & (len(is_seen) - 1)).astype(numpy.int32)
            if _record_own_text(remainder, is_seen):
                weights[hits[is_open]] += 1
                variants.append((remainder, (positions[is_open], hits[is_open], len(sample))))
        # In a series of drafts, the one that differs most from the text has the differences of the others too.
        drafts, is_seen[:] = [], False
        for remainder, draft in sorted(variants, key=lambda variant: -len(variant[0])):
            if _record_own_text(remainder, is_seen):
                drafts.append(draft)
            else:
                weights[draft[1]] -= weights[draft[1]] < MAXIMUM_COMMON_WEIGHT
        self._is_common[:] = True
        while True:  # A draft that overlaps the rare text of its contract no longer makes the rest common.
            self._limit_common_text(weights, ratio)
            is_withheld = [bool(self._find_owners(*draft)) for draft in drafts]
            if not any(is_withheld):
                return [list(map(self._select_own_fingerprints, text)) for text in self._texts]
            for (_, hits, _), flag in zip(drafts, is_withheld, strict=True):
                weights[hits] -= flag * (weights[hits] < MAXIMUM_COMMON_WEIGHT)
            drafts = [draft for draft, flag in zip(drafts, is_withheld, strict=True) if not flag]

    def _limit_common_text(self, weights: NDArray[numpy.int32], ratio: int) -> None:
        """Clears `_is_common` for each fingerprint whose weight is too low for one of its texts."""
        values = numpy.arange(len(weights)).repeat(numpy.diff(self._bounds))
        sorted_weights = numpy.sort(self._owners.astype(numpy.int64) << 32 | weights[values]) & 0xFFFFFFFF
        counts = numpy.bincount(self._owners, minlength=len(self._texts))
        rare_indices = counts.cumsum() - counts + numpy.minimum(counts, RARE_COUNT) - 1
        limits = numpy.minimum(ratio * sorted_weights[rare_indices[self._owners]], LENGTH_RATIO * counts[self._owners])
        limits = limits.clip(MINIMUM_COMMON_WEIGHT, MAXIMUM_COMMON_WEIGHT)
        self._is_common[values[weights[values] < limits]] = False
        self._own_counts = numpy.bincount(self._owners[~self._is_common[values]], minlength=len(self._texts))

    def _select_own_fingerprints(self, record: Fingerprints) -> Fingerprints:
        return record[numpy.append(True, ~self._is_common[self._values.searchsorted(record[1:])])]

    def _find_hits(self, sample: Fingerprints) -> tuple[Indices, Indices]:
        """Returns the positions in `sample` of the fingerprints that a text has, and their indices in `_values`."""
        positions = self._bitmap[sample & (len(self._bitmap) - 1)].nonzero()[0]
        hits = self._values.searchsorted(candidates := sample[positions]).clip(max=len(self._values) - 1)
        is_hit = self._values[hits] == candidates
        return positions[is_hit], hits[is_hit]

    def _find_owners(self, positions: Indices, hits: Indices, length: int) -> list[int]:
        """Takes the result of _find_hits for `length` fingerprints."""
        positions, hits = positions[is_own := ~self._is_common[hits]], hits[is_own]
        if not len(hits):
            return []
        starts = self._bounds[hits]
        counts = numpy.minimum(self._bounds[hits + 1] - starts, MAXIMUM_TEXTS_PER_FINGERPRINT)
        entries = numpy.arange(counts.sum()) + (starts - counts.cumsum() + counts).repeat(counts)
        owners, shared_counts = numpy.unique(self._owners[entries], return_counts=True)
        is_overlap = shared_counts - 0.5 >= MINIMUM_OVERLAP * numpy.minimum(self._own_counts[owners], length)
        is_overlap &= shared_counts >= min(2, length)  # Unrelated texts share single phrases.
        for index in (~is_overlap & (shared_counts >= MINIMUM_QUOTE_COUNT)).nonzero()[0]:
            quoted = positions.repeat(counts)[self._owners[entries] == owners[index]]
            spans = quoted[MINIMUM_QUOTE_COUNT - 1 :] - quoted[: 1 - MINIMUM_QUOTE_COUNT]
            is_overlap[index] = spans.min() < QUOTE_LENGTH
        return owners[is_overlap].tolist()


def _record_own_text(remainder: NDArray[numpy.int32], is_seen: NDArray[numpy.bool_]) -> bool:
    """Reports whether a contract has text that no earlier one has. Otherwise it is a copy, an excerpt or a draft."""
    if (~is_seen[remainder]).sum() < max(RARE_COUNT, MINIMUM_OWN_FRACTION * len(remainder)):
        return False
    is_seen[remainder] = True
    return True
