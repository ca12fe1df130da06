# Rendering instead of estimating

## Problem

Version 0.3.0 estimated what a picture or a style may hide (see document-extraction.md). The estimates removed visible text
and refused ordinary files, yet missed `calc()`, `rem` and `::after`. Its numbers came from anydoc after a rewrite of the XML,
and 16% of those in court judgments were wrong.

## Decision

Markup decides what is hidden or deleted. If layout can matter, LibreOffice or Chromium makes a PDF and the PDF visibility
check decides. The rules that select a file for rendering may err towards rendering, because that costs only time.

| Option | Result |
| --- | --- |
| Count numbers in our own `.docx` reader (chosen) | 99.96% equal the publisher's. With styles resolved anyway, anydoc had nothing left to do. Files that need no renderer take 0.025 s; the mean of 0.3.0 was 0.057 s. |
| LibreOffice for every `.docx` | Not built. Every member would need it, and it replaced cross-references by "Error: Reference source not found" in 8 of the first 300 files. It only spells out rare number formats, 200 numbers at a time. |
| Own readers of `.doc`, `.rtf` and `.odt` | 0.006 to 0.014 s per file, but each rule existed four times, and 17 of 115 `.doc` files were refused. |
| A new LibreOffice for each of those files | 1.7 s per file. |
| One LibreOffice per process, converting to `.docx` (chosen) | 0.2 s per file, and 2 `.doc` files are refused. It exits after each conversion unless another document stays open. |
| Read a rendered Word file as PDF | Not built: it loses paragraphs, and has the cross-reference errors. Concealed words are matched to the markup's by their context instead. |
| Our full CSS cascade, and Chromium for layout | 24 of 60 saved web pages need Chromium. |
| Flat style sheets only, and Chromium for the rest (chosen) | 31 of 60, the same 30 of 150 ordinary pages, the same error counts, and about 150 fewer lines. |

## Method

The collection has 1,426 files from 24 repositories. The 1,066 ordinary ones are mostly from
`nationalarchives/tna-judgments-parser`, `open-agreements/open-agreements`, `applicaai/kleister-nda` and
`sonu-gupta/tosdr-terms-of-service-corpus`, with about 100 in Portuguese, German, French, Russian, Chinese and Japanese. Only 32 of them
are `.doc`, `.odt` or `.rtf`. The other 360 are from the tests of Apache POI, Tika, striprtf, Readability, Free Law Project's doctor and the
Open Preservation Foundation. LibreOffice cannot open 13 of those, which are not counted. A hash held out 30% of the files until the
design was complete.

A word is visible if Poppler finds ink in its box, in the PDF file itself or in LibreOffice's. For HTML the reference is the
displayed text nodes of Chromium's DOM. Headers, footers, and deleted and struck runs are not required. A number is right if a line
begins with the publisher's number and the next 25 characters. That includes typed numbers, and excludes 269 with no text after them.

| Ordinary files | Refused or lose over 1% | 3 or more words beyond the reference | Right numbers |
| --- | --- | --- | --- |
| 0.3.0, all 1,066 | 26 | 14 | 83.6% of 19,363 |
| The 735 used for development | 5 | 8 | 99.93% of 13,793 |
| The 331 held out, at first sight | 2 | 6 | 97.7% of 5,570 |
| All 1,066, after the fixes that those showed | 6 | 17 | 99.96% of 19,363 |

Of the 347 files from test suites, 88 were refused or lost text in 0.3.0, and 25 now. Charts, embedded objects and saved news pages
are among them.

The target was 0.5% for both rates, and the measured ones miss it. These causes are model-labelled, without Word to confirm them:

- Lost text: struck-through text in 2 PDF files, table headers that repeat on each page in 2, form labels taken for a footer in 1, and 1 slide deck.
- Extra words that a reader probably cannot see: a table of contents in a row of fixed height in 2, and overflowing text boxes in 1.
- Extra words that a reader probably can see: floating tables, text boxes or footnotes that LibreOffice's PDF lacks in 6, equations in 2, and
  a label joined to its drop-down value in 4. Two more files are unexplained.

Removing every word that the rendering lacks would close the first three, but would take visible text from eight, so overflow was not claimed.
document-overflow.md corrects these labels from the page images, and has the fix.

## Wrong guesses

- "A `w:startOverride` restarts each level at its first use." It restarts only the level of the list's first paragraph. About 230 numbers were wrong.
- A cell that is merged into the one above took a number (151 wrong), and lists that link to one style shared counters (138).
- The held-out judgments had `LISTNUM` fields (110), a deleted paragraph mark (15), and an override that applies only once (2). No unseen set has tested these fixes.
- A page with a large image and little text was a scan, which removed half or more of five slide decks. The distinct words of all such pages now decide.
- Without Liberation fonts, LibreOffice pushed labels under the text boxes beside them.
- Chromium prints the `alt` text of blocked images, which gave 18 of 60 pages extra words instead of 5.
- PDFium draws a form field whose layer is hidden, so a field in any layer is left out.

With the profile's settings removed, the test of linked content sees LibreOffice connect. We could not make a macro run in headless
LibreOffice 7.4 even with a profile that permits it, so no test covers the macro setting.
