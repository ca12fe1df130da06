"""Draws training rows as passage_order.py draws passages: without replacement, in one cyclic order."""

import functools

import numpy as np


def select_batch_rows(rows: range, seed: int, batch_index: int, batch_size: int) -> np.ndarray:
    """Returns the batch with the index `batch_index` from `rows`. A batch can span two passes."""
    positions = batch_index * batch_size + np.arange(batch_size)
    return _shuffle_rows(rows, seed)[positions % len(rows)]


@functools.cache
def _shuffle_rows(rows: range, seed: int) -> np.ndarray:
    return rows.start + np.random.default_rng([seed, rows.start]).permutation(len(rows))
