"""Learning sweeps. They only run `sparsemerge-simulate`, and are not part of the wheel."""
