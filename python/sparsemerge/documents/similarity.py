"""Groups the drafts of a contract by MinHash. Sketches are stored, so a change to them needs a new corpus format."""

import os
import re
import tempfile
import unicodedata
import zlib
from collections.abc import Iterable
from pathlib import Path

import numpy
from numpy.typing import NDArray

from sparsemerge.errors import SparsemergeError

SHINGLE_WORDS = 5
# One byte each. The estimated similarity has a standard deviation of about 0.023.
SKETCH_LENGTH = 512
# The Jaccard similarity of two sets of shingles. Replacing every 20th word gives 0.6.
MINIMUM_SIMILARITY = 0.55
# A file's new text is an edit of its old one if they share text. Unrelated sketches agree in 0.004 of their bytes.
MINIMUM_EDIT_SIMILARITY = 0.03
# Two sketches are compared if they agree in one of this many bands of 4 bytes.
BAND_COUNT = 48
# Bounds the comparisons among the many contracts that share a band because they share boilerplate.
MAXIMUM_NEIGHBORS = 16
# The distance of two texts is the number of their different shingles per common one. Two contracts from one form have
# twice the distance that each has from the blank form. A draft is closer to its contract by a larger factor.
MINIMUM_DRAFT_DISTANCE_RATIO = 2.5
# In bytes of a sketch. It keeps the sampling error among near-identical forms from reaching that ratio.
DISTANCE_MARGIN = 4
COMPARISON_BLOCK_LENGTH = 1024
_GENERATOR = numpy.random.RandomState(0)
MULTIPLIERS = _GENERATOR.randint(2**32, size=(16, 1), dtype=numpy.uint32) | 1
SAMPLE_POINTS = _GENERATOR.randint(2**32, size=SKETCH_LENGTH, dtype=numpy.uint32)
PUNCTUATION_TO_SPACE = bytes(code if code > 127 or chr(code).isalnum() else ord(" ") for code in range(256))
PUNCTUATION = re.compile("[\u2010-\u2027«»]")  # The typographic forms of dashes, quotation marks and bullets.
# Thai, Lao, Tibetan, Burmese, Khmer, Chinese and Japanese have no spaces between words, so a character counts as one.
UNSPACED_CHARACTER = re.compile("([\u0e00-\u109f\u1780-\u17ff\u1950-\u1aaf\u2e80-\ua4cf\U00020000-\U0003ffff])")
INDEX_ENTRY = numpy.dtype([("sketch", "u1", SKETCH_LENGTH), ("previous", "i4", BAND_COUNT)])


def compute_sketch(text: str) -> bytes:
    """Returns a byte of the first shingle hash after each sample point. Letter case and punctuation are ignored."""
    shingles = _hash_shingles(text)
    ring = numpy.sort(MULTIPLIERS * shingles, axis=None)  # Several hashes per shingle equalize their probabilities.
    return (ring.take(ring.searchsorted(SAMPLE_POINTS), mode="wrap") % 251).astype(numpy.uint8).tobytes()


def compute_overlap(first_text: str, second_text: str) -> float:
    """Returns the fraction of the shorter text's shingles that the longer one contains."""
    shorter, longer = sorted((numpy.unique(_hash_shingles(text)) for text in (first_text, second_text)), key=len)
    return float(numpy.isin(shorter, longer, assume_unique=True).mean())


def _hash_shingles(text: str) -> NDArray[numpy.uint32]:
    if not text.isascii():
        text = " ".join(UNSPACED_CHARACTER.split(unicodedata.normalize("NFKC", PUNCTUATION.sub(" ", text))))
    words = text.lower().encode().translate(PUNCTUATION_TO_SPACE).split() or [text.encode()]
    hashes = numpy.fromiter(map(zlib.crc32, words), numpy.uint32, len(words))
    width = min(SHINGLE_WORDS, len(words))
    shingles = numpy.zeros(len(words) - width + 1, numpy.uint32)
    for offset in range(width):
        shingles = (shingles + hashes[offset : offset + len(shingles)]) * MULTIPLIERS[offset]
        shingles ^= shingles >> 15
    return shingles


def group_sketches(
    sketches: Iterable[bytes], count: int, directory: Path, is_exhaustive: bool
) -> tuple[NDArray[numpy.int32], NDArray[numpy.bool_]]:
    """Returns the index of each sketch's representative, and whether its group is ambiguous.

    A sketch is a representative unless an earlier representative is similar to it. Its successor is the first sketch
    that no other representative is similar to. If no group is ambiguous, a removal leaves the representatives as
    they are, except that a removed representative is replaced by its successor.

    That needs `is_exhaustive`, which ignores MAXIMUM_NEIGHBORS, so that whether two sketches are compared depends only
    on those two. Its time is quadratic in the number of sketches that share a band.
    """
    representatives, successors = numpy.arange(count, dtype=numpy.int32), numpy.full(count, -1, numpy.int32)
    is_ambiguous = numpy.zeros(count, bool)
    is_candidate = numpy.ones(count + 1, bool)  # Representatives, successors, and the sentinel at index -1.
    values, previous = _index_sketches(sketches, count, directory)
    for index in numpy.flatnonzero(previous.max(axis=1) >= 0):
        chains = _list_neighbors(previous, is_candidate, index)
        if is_exhaustive and len(chains) == MAXIMUM_NEIGHBORS:
            band_values = values.view("<u4")[:, :BAND_COUNT]
            candidates = numpy.flatnonzero(
                is_candidate[:index] & (band_values[:index] == band_values[index]).any(axis=1)
            )
        else:
            candidates = numpy.setdiff1d(chains, [-1])
        similar = _select_similar(values, candidates, index)
        matches = similar[representatives[similar] == similar]
        if not len(matches):
            is_ambiguous[similar] = True  # As a representative, such a successor would displace this one.
            continue
        representatives[index] = representative = matches[0]
        is_candidate[index] = len(matches) == 1 and successors[representative] < 0
        if is_candidate[index]:
            successors[representative] = index
        elif len(matches) == 1 and successors[representative] not in similar:
            is_ambiguous[representative] = True
    return representatives, numpy.isin(representatives, representatives[is_ambiguous])


def compute_similarity(first: bytes, second: bytes) -> float:
    """Estimates the Jaccard similarity of the texts of two sketches."""
    is_equal = numpy.frombuffer(first, numpy.uint8) == numpy.frombuffer(second, numpy.uint8)
    return float(is_equal.mean())


def match_sketches(
    sketches: Iterable[bytes], new_count: int, old_count: int, retained_count: int, directory: Path
) -> NDArray[numpy.int32]:
    """Returns for each new sketch the index of the old one that it replaces, or -1.

    `sketches` has the new, the old and then the retained ones. A more similar retained sketch cancels a match.
    An old sketch is matched only with the most similar new one, and not with all contracts from the same form.
    """
    values, previous = _index_sketches(sketches, new_count + old_count + retained_count, directory)
    is_candidate = numpy.arange(len(previous)) < new_count
    matches, similarities = numpy.full(new_count, -1, numpy.int32), numpy.zeros(new_count)
    for old_index in numpy.flatnonzero(previous[new_count:].max(axis=1) >= 0):
        index = new_count + old_index
        candidates = numpy.setdiff1d(_list_neighbors(previous, is_candidate, index), [-1])
        scores = (values[candidates] == values[index]).mean(axis=1)
        if old_index >= old_count:
            matches[candidates[scores > similarities[candidates]]] = -1
        elif (similarity := scores.max(initial=0)) >= MINIMUM_SIMILARITY:
            new_index = candidates[scores.argmax()]
            if similarity > similarities[new_index]:
                matches[new_index], similarities[new_index] = old_index, similarity
    return matches


def find_earlier_drafts(sketches: Iterable[bytes], count: int, new_count: int, directory: Path) -> NDArray[numpy.int32]:
    """Returns for each of the last `new_count` sketches the index of the most similar earlier one, or -1.

    There is no match if MAXIMUM_NEIGHBORS sketches are about as similar, because those only share a form.
    """
    values, previous = _index_sketches(sketches, count, directory, is_cyclic=True)
    is_candidate, first_index = numpy.ones(count + 1, bool), count - new_count
    matches = numpy.full(new_count, -1, numpy.int32)
    for index in first_index + numpy.flatnonzero(previous[first_index:].max(axis=1) >= 0):
        candidates = numpy.unique(_list_neighbors(previous, is_candidate, index))
        candidates = candidates[(candidates >= 0) & (candidates != index)]
        equal_counts = (values[candidates] == values[index]).sum(axis=1, dtype=numpy.uint16)
        earlier_counts = equal_counts[: candidates.searchsorted(index)]
        if earlier_counts.max(initial=0) < MINIMUM_SIMILARITY * SKETCH_LENGTH:
            continue
        distances, nearest = (SKETCH_LENGTH + DISTANCE_MARGIN - equal_counts) / equal_counts, earlier_counts.argmax()
        if (distances < MINIMUM_DRAFT_DISTANCE_RATIO * distances[nearest]).sum() < MAXIMUM_NEIGHBORS:
            matches[index - first_index] = candidates[nearest]
    return matches


def _list_neighbors(
    previous: NDArray[numpy.int32], is_candidate: NDArray[numpy.bool_], index: numpy.intp
) -> list[NDArray[numpy.int32]]:
    """Returns up to MAXIMUM_NEIGHBORS earlier candidates per band. It shortens `previous`, so `index` must ascend."""
    links, bands = previous[index], numpy.arange(BAND_COUNT)
    links[:] = numpy.where(is_candidate[links], links, previous[links, bands])
    chains = [links]
    while len(chains) < MAXIMUM_NEIGHBORS and (links := previous[links, bands]).max() >= 0:
        chains.append(links)
    return chains


def _select_similar(values: NDArray[numpy.uint8], candidates: NDArray[numpy.intp], index: numpy.intp) -> numpy.ndarray:
    blocks = numpy.split(candidates, range(COMPARISON_BLOCK_LENGTH, len(candidates), COMPARISON_BLOCK_LENGTH))
    counts = numpy.concatenate([(values[block] == values[index]).sum(axis=1, dtype=numpy.uint16) for block in blocks])
    return candidates[counts >= MINIMUM_SIMILARITY * SKETCH_LENGTH]


def _index_sketches(
    sketches: Iterable[bytes], count: int, directory: Path, is_cyclic: bool = False
) -> tuple[NDArray[numpy.uint8], NDArray[numpy.int32]]:
    """Returns, mapped from a file in `directory`, the sketches and the previous index with an equal band, or -1.

    With `is_cyclic`, the last of several indices with an equal band precedes the first.
    """
    with tempfile.TemporaryFile(dir=directory) as file:
        try:  # Otherwise a full disk raises SIGBUS at a write to the mapping.
            os.posix_fallocate(file.fileno(), 0, size := (count + 1) * INDEX_ENTRY.itemsize)
        except OSError as error:
            raise SparsemergeError(f"cannot allocate {size} bytes in {directory} to group drafts: {error}") from error
        entries = numpy.asarray(numpy.memmap(file, INDEX_ENTRY, "w+", shape=count + 1))
    values, previous = entries["sketch"], entries["previous"]
    for index, sketch in enumerate(sketches):
        values[index] = numpy.frombuffer(sketch, numpy.uint8)
    previous.fill(-1)
    for band_index in range(BAND_COUNT):
        band = values.view("<u4")[:count, band_index].copy()
        order = band.argsort(kind="stable")
        is_equal = band[order[1:]] == band[order[:-1]]
        previous[order[1:][is_equal], band_index] = order[:-1][is_equal]
        if is_cyclic:
            bounds = numpy.flatnonzero(numpy.diff(is_equal, prepend=False, append=False))
            previous[order[bounds[::2]], band_index] = order[bounds[1::2]]
    return values, previous
