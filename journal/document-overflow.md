# Text that overflows, and a measurement on unseen files

## Problem

After the redesign in document-rendering.md, 17 of 1,066 ordinary files had three or more words beyond the reference, and 6 lost
over 1% of their letters. We inspected the rendered pages of all 23. The labels are model-labelled, without Word to confirm them.

| Cause of extra words | Files | Now |
| --- | --- | --- |
| Text boxes outside the page. One order held the legends of four earlier orders. | 2 | Removed, except a prefix that a visible box shares |
| Overflow of a row of fixed height: a table of contents in 2, a stale drop-down value in 1, one letter in 1 | 4 | Removed |
| Overflow of a text box | 1 | Removed |
| A label joined to its drop-down value | 4 | Separated |
| The reference is wrong: it lacks equations or a heading, shows other footnotes, or puts a landscape table on a portrait page | 4 | Still counted in the raw rate |
| Undecided: LibreOffice puts a map mostly off its page, or omits the label of a cell that has room for it | 2 | Still read |

Of the 6 losses, 2 are struck-through text and 2 are table headers that the reference repeats on each page. Two are real:
form labels that recur in the bottom margin of a PDF file, and the title of a slide. The last section fixes them.

## Decision

A file with a text box, a row of fixed height or a wrapped drawing is rendered. LibreOffice leaves clipped lines out of the PDF, so the
visibility check cannot find them. A 1-point marker is appended to each container. If the PDF lacks the marker, only the longest prefix of
the container's text that is in the PDF is read. Text is thus removed only if both the marker and the text are absent.

| Option | Result |
| --- | --- |
| Remove every word that the rendering lacks | Not built: it takes visible text from the 4 files whose rendering is wrong. |
| Prefixes without a marker | In effect tried when the marker `[[1]]` was not found in a right-to-left paragraph: a fitting Arabic text was removed whole. |
| Markers at both ends, at 25% width | PDFium split them, and their digits counted as hidden words: "£4.5m" became "£4.m". The score ignores digits, so only a comparison with the earlier output showed it. |
| One marker of letters and digits, after a space (chosen) | Without the space, the marker made the last word wrap and be clipped in at least 5 files. |

Of 597 `.docx` files, 72 now need LibreOffice instead of 37, and the mean CPU time rose from 0.13 to 0.27 s (one run each, on a busy machine).
A line that fits in Word but not in LibreOffice is lost, and reported as hidden.

We wrongly guessed that a container which LibreOffice omits whole is its own error and should be read. The worst leaks were of that kind.

`AUTONUM`, `AUTONUMLGL` and `AUTONUMOUT` follow the description in ECMA-376. Only generated files test them, and the outline labels below
the second level are not checked against Word.

## Measurement

The reference and the score are those of document-rendering.md, unchanged. The unseen set has 319 files from 45 other repositories: 79 `.docx`,
77 `.odt`, 74 `.doc`, 44 `.pdf`, 29 `.rtf` and 16 `.html`. They are mostly specifications, reports, bylaws and licences, in several languages,
and few are contracts. Files were taken in hash order with a limit per repository. The readers were not changed between drawing the set and this measurement.

| Files | Refused or lose over 1%: raw | Inspected | 3 or more extra words: raw | Inspected |
| --- | --- | --- | --- | --- |
| The 1,066 used for development | 6 (0.56%) | 2 (0.19%) | 9 (0.84%) | 1, or 3 (0.28%) with the undecided |
| The 319 unseen | 8 (2.5%) | 4 (1.3%) | 10 (3.1%) | 0 |

The unseen set misses the target of 0.5% for lost text. Version 0.3.0 also failed on each of these four:

- An `.odt` file loses 59%. Its pages have a picture as a border.
- An `.odt` file loses two words, 1.5%, beside pictures in a table. The conversion to `.docx` changes its layout.
- A `.doc` file loses 50%, a table that is an embedded WMF picture. No problem is reported.
- LibreOffice fails on one `.docx` file, which is refused.

The other raw losses are a damaged file, a page number, a date field, and content controls that LibreOffice fills wrongly.
The extra words are all visible: the reference splits them at a line end in 6 files and at a tracked change in 1, and lacks buttons in 1. In 2 web
pages, printing duplicates a heading or table headers.

The judgments still have 19,355 of 19,363 numbers right. The unseen set has only 73 numbers with a publisher's text. 70 match, and the other 3 are
right but precede quotation marks that the publisher's file has corrupted. Of 1,116 list numbers in LibreOffice's text export of the unseen files, 1,113
match: all 502 of `.docx`, 492 of `.doc` and 87 of `.odt`. In one `.rtf` file, 3 numbers have an extra bullet before them.

## Fixes for the lost text

We guessed that the conversion to `.docx` caused both `.odt` losses, and that the slide's title counted as the stamp of a scan. Rendering the
original fixed only the 1.5%, and the stamp rule was not involved.

| Loss | Cause | Fix |
| --- | --- | --- |
| 59% of an `.odt` file, and the slide's title | Text drawn before an image of over half the page counted as OCR, and was judged only by the image. Here the image was transparent, or beside the text. | Such text gets the usual visibility check first. The image decides only for text that leaves no mark. |
| 1.5% of an `.odt` file | Pictures cover words only in the conversion. | Covered words come from a rendering of the original. Overflow markers still need the conversion, so a converted file with a text box is rendered twice. |
| Text in front of an RTF shape | LibreOffice 7.4 draws the shape in front, also in the original. Changing `\shpz`, `\shpwr` or the shape type did not help. | The fill is removed, unless it is black. Text in the color of another fill is now read. Only generated files test this. |
| Form labels | They recur at the same height in a margin. | A row that is as frequent in the body as in that margin is kept. |
| A table that is a picture | Pictures are not read. | It is still lost, but reported. The rule is the picture's width, so photographs are reported too: 94 of 888 word-processor files in all. |

On the 1,066 files, the raw losses fell from 6 to 5 and the inspected ones from 2 to 0. The slides still lack labels that are black on near-black or
under a picture. On the 319 files, they fell from 8 to 6 and from 4 to 2 (0.6%), but these files are no longer unseen. The counts of files with extra
words and of the publishers' numbers that match did not change.

The text of 11 of the 1,385 files changed. Ten gained words, and in one slide deck a remaining copy of the running header is now removed.
