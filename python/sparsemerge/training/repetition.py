"""Finds the repetitions by which a greedy answer enters a loop (journal/preserving-answers.md)."""

import collections
from collections.abc import Collection, Iterator, Sequence

# An answer without an end is a loop if it contains this many consecutive tokens twice.
LOOP_LENGTH = 8


def iterate_repeating_tokens(answer: Sequence[int], length: int) -> Iterator[tuple[int, int]]:
    """Yields each position with each token that would there complete `length` tokens that the answer already has."""
    followers = collections.defaultdict[tuple[int, ...], set[int]](set)
    for position in range(length - 1, len(answer)):
        context = tuple(answer[position - length + 1 : position])
        yield from ((position, token) for token in followers[context])
        followers[context].add(answer[position])


def find_loop(answer: Sequence[int], end_tokens: Collection[int]) -> int:
    """Returns the position at which the answer has become a loop, or 0 if it is none."""
    positions = (index for index, token in iterate_repeating_tokens(answer, LOOP_LENGTH) if answer[index] == token)
    return 0 if answer[-1] in end_tokens else next(positions, 0)
