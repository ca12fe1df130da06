# A rendered table's header was read once for each printed page

**Found by** an independent model that checked the last fixes.

**How it showed.** With `thead { page-break-inside: avoid !important }`, the header was read seven times. 86a0f95 read it once.

**Cause.** [Running lines are no longer removed](bug-html-running-lines-lost.md), and the page's rule overrode the one that prevents the repetition.

**Fix.** `print_layout.js` sets that property inline, for each element that is displayed as a header or footer.

**Test.** `test_unbreakable_header_and_footer_of_a_rendered_table_are_read_once`.
