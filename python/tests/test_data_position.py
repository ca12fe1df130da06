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


def test_next_run_continues_the_order_and_counts_its_own_epochs(tmp_path):
    indices, epoch_counts = [], []
    for run_id, batch_count in [("first", 10), ("second", ROW_COUNT - 1), ("second", 1)]:
        record = RunRecord.resume_run(tmp_path, run_id)
        loader = RepeatingLoader(torch.utils.data.DataLoader(range(ROW_COUNT)), record, lambda _: None)
        indices += map(int, itertools.islice(loader, batch_count))
        epoch_counts.append(record.count_completed_epochs())
        record.write_file(tmp_path)
    assert (indices, epoch_counts) == ([*range(ROW_COUNT), *range(10)], [0, 0, 1])


def test_passes_over_a_larger_corpus_are_not_counted_again(tmp_path):
    record = RunRecord("run", passage_count=1000)  # As release 0.4.0 stores it.
    assert record.add_passages(200, 6000) == pytest.approx(0.2)
    record.write_file(tmp_path)
    assert RunRecord.resume_run(tmp_path, "run").add_passages(60, 600) == pytest.approx(0.3)
