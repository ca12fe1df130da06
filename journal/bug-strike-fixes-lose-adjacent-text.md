# The fixes for struck text can remove text beside it (open)

**Found by** an independent model that checked the corrections of the readers.

**How it shows.** Dashes, dots or `X` characters that overlap the next word of a PDF remove its first letters, in 38 of 1,200 generated files.
An RTF paragraph loses its number if only deleted text lies between it and a page break. Both are reported.

**Cause.** An overlapped glyph counts as [struck](bug-pdf-decorative-strikes-read.md), and the number seems to have no remaining text.

**Decision.** The PDF case is [partly fixed](bug-pdf-word-start-after-dashes-lost.md). No other fix was attempted. Undoing either change would read deleted text again, which is worse.

**Tests.** `test_word_is_read_if_a_dash_overlaps_its_start` is expected to fail. The RTF number was [fixed later](bug-rtf-label-lost-at-page-break.md).
