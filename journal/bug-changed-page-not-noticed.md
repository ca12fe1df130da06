# A running trainer did not notice a changed web page, or a directory behind a link

**Found by** an independent model that tested the trainer, and by one that tested the document readers.

**How it showed.** Text that was deleted from a page with a style sheet stayed in the corpus. So did a directory that was moved into an excluded one and
replaced by a link.

**Cause.** A missing signature meant both "read it at each scan" and "unchanged". A signature did not include the file's real location.

**Fix.** The corpus has a signature for each file on which a contract depends, including those that a page links, and each includes the real directory.

**Test.** `test_change_of_a_page_or_its_style_sheet_is_noticed`, `test_directory_that_is_moved_behind_a_link_is_noticed`.
