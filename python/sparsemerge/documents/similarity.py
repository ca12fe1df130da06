"""Groups the drafts of a contract by MinHash. Sketches are stored, so a change to them needs a new corpus format."""

import functools
import os
import re
import tempfile
import unicodedata
import zlib
from collections.abc import Iterable
from pathlib import Path

import numpy
from numpy.typing import DTypeLike, NDArray

from sparsemerge.errors import SparsemergeError

SHINGLE_WORDS = 5
# One byte each. The estimated similarity has a standard deviation of about 0.023.
SKETCH_LENGTH = 512
# The Jaccard similarity of two sets of shingles. Replacing every 20th word gives 0.6.
MINIMUM_SIMILARITY = 0.55
# Two sketches are compared if they agree in one of this many bands of 4 bytes.
BAND_COUNT = 48
# Bounds the comparisons among the many contracts that share a band because they share boilerplate.
MAXIMUM_NEIGHBORS = 16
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
    shingles = hash_shingles(text, numpy.uint32)
    ring = numpy.sort(MULTIPLIERS * shingles, axis=None)  # Several hashes per shingle equalize their probabilities.
    return (ring.take(ring.searchsorted(SAMPLE_POINTS), mode="wrap") % 251).astype(numpy.uint8).tobytes()


def hash_shingles(text: str, hash_type: DTypeLike) -> numpy.ndarray:
    """Returns a hash of each sequence of SHINGLE_WORDS words, or of all words of a shorter text."""
    hashes = _hash_words(text).astype(hash_type)
    width = min(SHINGLE_WORDS, len(hashes))
    shingles = numpy.zeros(len(hashes) - width + 1, hash_type)
    for offset in range(width):
        shingles = (shingles + hashes[offset : offset + len(shingles)]) * MULTIPLIERS[offset]
        shingles ^= shingles >> 15
    return shingles


@functools.lru_cache(maxsize=1)  # The sketch of a text follows its fingerprints.
def _hash_words(text: str) -> NDArray[numpy.uint32]:
    if not text.isascii():
        text = " ".join(UNSPACED_CHARACTER.split(unicodedata.normalize("NFKC", PUNCTUATION.sub(" ", text))))
    words = text.lower().encode().translate(PUNCTUATION_TO_SPACE).split() or [text.encode()]
    return numpy.fromiter(map(zlib.crc32, words), numpy.uint32, len(words))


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
    sketches: Iterable[bytes], count: int, directory: Path
) -> tuple[NDArray[numpy.uint8], NDArray[numpy.int32]]:
    """Returns, mapped from a file in `directory`, the sketches and the previous index with an equal band, or -1."""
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
    return values, previous
