# `--exclude 'Litigation/*'` did not follow a renamed directory

**Found by** an independent model that tested the member's programs.

**How it showed.** Files were added to `Litigation`, which was then renamed. The next start trained on them. Only the files that a scan had seen stayed excluded.

**Cause.** A scan recorded the identities of what a pattern covered, and this pattern covers the entries but not the directory.

**Fix.** A scan also records each directory that matches the beginning of a pattern, with the pattern's remainder, which then applies below that directory by any path
(`documents/pattern_remainders.py`). Removing a final `/*` would have missed `Litigation/*.pdf`. Stopping at a pattern that no longer matches would have missed a moved subdirectory.
The test also showed that `**/` stood for no directory only in a pattern relative to `--data`. It now does in every form.

**Costs.** At least two more hashes for each such directory in `covered-files.sqlite`, whose schema is unchanged. A directory that is renamed from `Drafts` to `Final`
keeps `Drafts/*.docx`; the scan reports those files. Without birth times nothing is recorded, and the moved files stop the trainer as before.

**Check.** An independent model found no difference from the earlier code in 662 random trees with links, and neither a leak nor a wrong exclusion in 646 with moved
directories; the fix changed no existing test.

**Tests.** `test_wildcard_covers_new_files_of_a_moved_directory` and `test_moved_directory_keeps_the_files_that_its_pattern_does_not_match`.
