# Two missing files behind links caused endless scans

- **Found by** an independent model that tested the corpus. Release 0.6.0 has it too.
- **Symptom:** after two directories were renamed, and each later got a link at its old path, the trainer scanned 142 times in 20 s and sent nothing.
- **Cause:** a scan lists a directory once, under its new name. A missing file that exists but is not listed was ignored for only one scan, so two of them alternated as "returned".
- **Fix:** such files stay ignored over successive scans that find one. Any other scan watches them again.
- **Test:** `test_missing_files_that_exist_behind_links_cause_no_further_scans`.
