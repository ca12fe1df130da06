# `--print-text` read its own output until the disk was full

**Found by** an independent model that tested the document readers.

**How it showed.** `--data . --print-text > review.jsonl` did not end.

**Cause.** JSON Lines files are streamed, and each record was appended to the file being read.

**Fix.** A review skips a JSON Lines file that is its standard output, or that grows while it is read, as with `tee`. The report says to delete it.

**Test.** `test_review_below_the_data_path_does_not_read_itself`.
