# A running trainer missed a changed link, and lost files to another command

**Found by** an independent model that tested the member's programs.

**How it showed.** After the link that `--data` names was pointed at an export without five contracts, the trainer kept sending training on them. And after
`sparsemerge-adapt --data contracts/leases`, a waiting follower trained an extension on 100 of its 500 contracts.

**Cause.** The files of a running trainer were whichever rows `corpus.sqlite` had. Those have real paths, and other commands change them.

**Fix.** The trainer keeps its files in memory, by their paths below `--data`, and each check resolves `--data` again. That costs 8 bytes per file.

**Test.** `test_data_link_with_a_new_target_withdraws_the_missing_contracts`, `test_scan_of_another_command_does_not_change_the_files_of_a_run`.
