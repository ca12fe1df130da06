# A name that another file of the contract defined was trained on

- **Found by** an independent model that tested the readers.
- **Shown:** "Zanzibar shall pay" stayed in `b.jsonl` under `--pseudonymize names`, although `a.jsonl` defined that party.
- **Cause:** each file was analyzed by itself.
- **Fix:** a file with records is marked when it is read. The scan then finds the names of each contract that it shares, and reads those files again. The mark is stored, so an interruption loses nothing.
- **Test:** `test_name_is_replaced_in_the_records_of_another_file`, `test_name_that_any_file_defines_is_replaced_in_its_contract_after_each_change`.
- **Cost:** the model reads those files twice. Storing the names would avoid that, but the corpus would then hold what the flag withholds. A review reads all tables up to two more times.
- **Open:** after the defining file is deleted, an edit of another file brings the name back (`test_name_stays_replaced_after_the_file_that_defines_it_is_deleted`). A first scan of the remaining files gives the same text, so only stored names could prevent it. They would keep the parties of a withdrawn file, and need a new format; keyed hashes cannot serve the matcher, which searches for the names.
