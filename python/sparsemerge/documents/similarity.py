"""Groups near-duplicate texts by MinHash. Sketches are stored, so a change to them needs a new corpus format."""

import zlib

import numpy
from numpy.typing import NDArray
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

SHINGLE_WORDS = 5
SKETCH_LENGTH = 128
# The Jaccard similarity of two sets of shingles. Replacing every 20th word gives 0.6.
MINIMUM_SIMILARITY = 0.55
# Bounds the comparisons among the many contracts that share a band because they share boilerplate.
MAXIMUM_NEIGHBORS = 16
CHUNK_LENGTH = 1024
MULTIPLIERS = numpy.random.RandomState(0).randint(2**32, size=(SKETCH_LENGTH, 1), dtype=numpy.uint32) | 1
PUNCTUATION_TO_SPACE = bytes(code if code > 127 or chr(code).isalnum() else ord(" ") for code in range(256))


def compute_sketch(text: str) -> bytes:
    """Returns 16 bits of each minimum. Letter case, punctuation and line breaks do not affect it."""
    words = text.encode().lower().translate(PUNCTUATION_TO_SPACE).split() or [text.encode()]
    hashes = numpy.fromiter(map(zlib.crc32, words), numpy.uint32, len(words))
    width = min(SHINGLE_WORDS, len(words))
    shingles = numpy.zeros(len(words) - width + 1, numpy.uint32)
    for offset in range(width):
        shingles = (shingles + hashes[offset : offset + len(shingles)]) * MULTIPLIERS[offset]
        shingles ^= shingles >> 15
    starts = range(0, len(shingles), CHUNK_LENGTH)
    minima = numpy.min([(MULTIPLIERS * shingles[start : start + CHUNK_LENGTH]).min(axis=1) for start in starts], axis=0)
    return minima.astype("<u2").tobytes()


def group_sketches(content: bytes, groups: NDArray[numpy.int64]) -> NDArray[numpy.int64]:
    """Returns a label for each of the concatenated sketches. Similar sketches, and equal `groups`, share a label."""
    sketches = numpy.frombuffer(content, "<u2").reshape(-1, SKETCH_LENGTH)
    labels = numpy.unique(groups, return_inverse=True)[1]
    for band in sketches.view("<u8").T:
        order = numpy.argsort(band, kind="stable")
        values = band[order]
        for distance in range(1, MAXIMUM_NEIGHBORS + 1):
            (indices,) = numpy.nonzero(values[distance:] == values[:-distance])
            pairs = numpy.stack([order[indices], order[indices + distance]])
            pairs = pairs[:, labels[pairs[0]] != labels[pairs[1]]]
            pairs = pairs[:, (sketches[pairs[0]] == sketches[pairs[1]]).mean(axis=1) >= MINIMUM_SIMILARITY]
            if pairs.size:
                graph = coo_array((numpy.ones(pairs.shape[1]), tuple(labels[pairs])), shape=(len(labels), len(labels)))
                labels = connected_components(graph, directed=False)[1][labels]
    return labels
