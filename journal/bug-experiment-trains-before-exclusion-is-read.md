# An experiment trained on a copy while production still read the excluded files

- **Found by** an independent model that tested a member.
- **Shown:** on a part of the data, it saved six updates with that copy.
- **Cause:** a stored match counted as proof that the pattern's texts were stored too.
- **Fix:** a run writes `data-roots.json` before it reads anything. Once for each set of patterns, a scan reads the unread excluded files below the other runs' roots.
- **Cost:** one walk of those roots, unless they are inside its own. Two trainers can read the same files at once.
- **Later files:** [a start reads them](bug-file-added-to-stopped-run.md).
- **Test:** `test_experiment_withholds_a_copy_of_a_file_that_production_has_not_read_yet`.
