"""A Trainer's position in its data, across restarts."""

import itertools

import pytest
import torch
from transformers.trainer_pt_utils import LengthGroupedSampler

from sparsemerge.training.data_position import RepeatingLoader
from sparsemerge.training.run_record import RunRecord

ROW_COUNT = 24


@pytest.mark.parametrize(
    "sampler",
    [torch.utils.data.RandomSampler(range(ROW_COUNT)), LengthGroupedSampler(1, lengths=[1] * ROW_COUNT)],
    ids=["random", "grouped by length"],
)
def test_restart_in_a_later_epoch_continues_the_order_of_an_unseeded_sampler(sampler):
    record, indices = RunRecord("run"), []
    for batch_count in (ROW_COUNT + 7, ROW_COUNT - 7):
        torch.manual_seed(42)  # As each new Trainer does.
        loader = RepeatingLoader(torch.utils.data.DataLoader(range(ROW_COUNT), sampler=sampler), record, lambda _: None)
        indices += map(int, itertools.islice(itertools.chain(loader, loader), batch_count))
    assert sorted(indices[:ROW_COUNT]) == sorted(indices[ROW_COUNT:]) == list(range(ROW_COUNT))
    assert indices[:ROW_COUNT] != indices[ROW_COUNT:]
