# A page number beside struck words is read if it is close to the body (open)

**Found by** an independent model that checked the corrections of the restore, the held-out split and the PDF reader.

**How it shows.** On a single page with a margin of 18 px, the page number stays in the text.

**Cause.** It looks like a visible number in a struck last line. Removing both lost such numbers from redlines, which is the larger fault, so the gap decides.

**Test.** `test_page_number_beside_struck_words_close_to_the_body_is_skipped` is expected to fail.
