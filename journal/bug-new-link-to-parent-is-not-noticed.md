# A running trainer missed a new link to a parent directory

**Found by** an independent model that checked the corrections of the exclusions, as a lead.

**How it showed.** With `--exclude 'Lit/*.txt'` and a new link `A/Lit` to `A`, a scan excluded the files of `A`, but a running trainer kept sending updates with them in its corpus.

**Cause.** The monitor listed the files of a linked directory only if it had an exclusion or the remainder of a pattern. A link to a parent gets no remainders.

**Fix.** It also lists them, once, if the route and the real path match different beginnings of the patterns.

**Check.** In 200 seeded trees with random links and eight patterns, the monitor was compared with a scan after each new link. It missed a withdrawal in 26 trees before, and in none after.

**Test.** `test_new_link_to_a_parent_withdraws_the_files_that_match_through_it`.
