# Quarantine instead of rules that guess

## Problem

Release 0.5.0 decided for each line across PDF text whether it was a strike or a border, compared OCR text with the spaces of its scan, analyzed
JavaScript, and aligned rendered words with Word's markup. Each rule had files on both sides of it, because a form rule and a strike can have the same
operators. Five kinds of hidden text were still read without a report, and eleven kinds of visible text were lost.

## Decision

A reader removes only what is certainly hidden. For anything else it keeps the text and returns a doubt, and the file waits for a person. A false doubt
costs a review and never a leak, so one coarse test replaces each family of rules. The readers and the store of approvals together are about 1,250 lines shorter.
That includes the repairs of LibreOffice's imports (tracked changes of `.doc` and `.rtf`, Word 2003 XML, fields of `.odt`) and the Markdown parser, which became the reason `markup`.
Of 40 Word templates, each converted to `.doc`, `.odt` and `.rtf`, none is quarantined.

| Question | Options |
| --- | --- |
| What does an approved file contribute? | All the text that is read, with the doubtful passages (chosen). Leaving them out would make bulk approval safe, but drops the signer's name or a whole scan, and needs an exact test for each glyph again. Offering both makes the reviewer check two texts. The cost: a PDF redline, from which 0.5.0 removed the struck words, now needs a clean copy. |
| What is approved? | A digest of the file, its linked files and its text (chosen). With the text alone, a changed script would stay approved. With the file alone, another renderer could add text that nobody saw. |
| Where does the review get passages? | It reads the files again, through the trainer's exclusions (chosen). Stored passages would have to be deleted whenever an exclusion is added. The corpus only tells it which files to skip. |
| Is a black box over PDF text a doubt? | No. The text leaves no mark, so it is removed as before. As a doubt, an approval would train on it. 70 of 509 CUAD files have such a report, so quarantining every report would exceed 5%. |
| Is struck text in a rendered Word file a doubt? | Only if the crossed and hidden letters of the rendering differ from those that the markup omits. Excusing each word that the markup omits somewhere would excuse a covered copy of it. |

## The band

The page is rendered without its text on a transparent background, so that white and pale lines count. A glyph is doubtful if a column of pixels varies within a band above its baseline.

| Top of the band, in font sizes | Quarantined, of 369 agreements |
| --- | --- |
| 0.7, the height of capitals | 24 (6.5%), most of them for a signature rule that touches the top of a name |
| 0.6 | 11 (3.0%) |
| 0.55 (chosen) | 6 (1.6%) |

The two lower bands also compare the band with one row above and one below, because a thick strike fills it evenly. Chromium draws the strike of a much larger word
along its top, so the band extends to 0.85 for a glyph that is 1.4 times the page's lower quartile of sizes. That was added after the first held-out run, and quarantines one more of CUAD and one more Word file.

An opaque stroke from the baseline up fills the band as a highlight does, and the overshoot of the letters below it kept them from counting as hidden.
So a word is also doubtful if most of its letters show at most 0.3 of their height or width. On half of CUAD, a limit of 0.6 quarantined 12 more files, and 0.3 seven more, mostly for lines
that are drawn in clipped parts. Without clipped text objects it is two more of all CUAD, which is therefore no longer held out for this rule.

## Measurements

A hash of the path split the files in halves; the templates were split by directory. All of CUAD and all HTML were held out. The counts are in [docs/documents.md](../docs/documents.md#accuracy-and-speed).
Those of HTML and the times below precede the band for large glyphs.

| Files | Source |
| --- | --- |
| PDF agreements | 726 of `applicaai/kleister-nda` (8 of 357 held-out ones), and 509 of CUAD (13, of which 2 are scans) |
| Word | `open-agreements/open-agreements` and `nationalarchives/tna-judgments-parser` |
| HTML | The test pages of `mozilla/readability`, without their linked files; 172 of `sonu-gupta/tosdr-terms-of-service-corpus`; 98 of the judgments parser |
| Scans | CUAD, and the test files of OCRmyPDF, pdfplumber and Free Law Project's doctor. The one that is read draws visible text on its image. |

The PDF agreements are EDGAR filings printed by a program, and the Word agreements are templates. None has a handwritten signature, so a firm's executed copies will be quarantined more often.
Of the 8 held-out NDAs, 2 have struck text, 5 the icon of a missing logo behind the word "LOGO", and 1 a colon under a slash (model-labelled).

CPU seconds per file in the reading process, without the renderers. The versions ran alternately three times on a busy machine, with one BLAS thread.

| Files | 0.5.0 | Now |
| --- | --- | --- |
| 60 NDAs | 0.131, 0.119, 0.112 | 0.115, 0.099, 0.122 |
| 15 of CUAD | 1.22, 1.14, 1.12 | 1.02, 0.97, 0.93 |
| 108 Word templates | 0.017, 0.014, 0.013 | 0.016, 0.014, 0.012 |
| 40 Word judgments and statutes | 0.170, 0.164, 0.155 | 0.157, 0.164, 0.155 |
| 12 saved web pages | 0.43, 0.42, 0.42 | 1.20, 1.25, 1.18 |

Web pages are slower because each printed page is now rendered, and one of the 12 takes half of the time.

## More rules that became doubts

| Deleted | Now | Lines | Effect on public files |
| --- | --- | --- | --- |
| The cells to which each region of a Word table style applies | `markup` if a region hides text, and a rendering if it may | 60 | 1 of 339 judgments and statutes is newly quarantined |
| Embedding a page's images, fonts and imported sheets, and replacing the words of a linked sheet | Only linked sheets are copied in. The rest is `style-sheet` or `covered` | 90 | None of 172 terms of service changes. Of 130 saved pages 94 are quarantined, and 94 before |
| Glyph advances and a spacing per gap in PDF text | One median per run of spaced glyphs | 100 | None of 726 NDAs has other text; 4 gain and 2 lose a report. The digits that had a heading's spacing are no longer joined |
| Two rules for Chromium's blurred shadows | Web pages are printed without shadows. In a PDF such text is lost again, with a report | 55 | None of 726 |

150 NDAs take 28.1, 29.7 and 30.0 s of CPU instead of 30.3, 29.6 and 30.7 s. These attempts failed:

- A median over a sliding window of gaps failed 5 of the 6 tests with expanded text. A run that ends at each word with normal spacing needs no window.
- Leaving table styles to the rendering: LibreOffice ignores the regions that a style inherits.
- A doubt for any linked image on a page with a positioned element quarantined a page for its logo. The element must now be near the image.

Not deleted: all linked style sheets (a saved page would need an approval and then contribute its hidden text), and `LISTNUM` fields (contracts use them).

## The size of `documents/`

The goal was 6,028 lines of Python, 1,500 fewer than the 7,528 of 0.5.0. **It is missed by 621 lines:** the directory has 6,649.
Of those, 851 are in files that were added since then for tables, containers, S3, conversations and the evaluation set.

| Deleted | Now | Net lines |
| --- | --- | --- |
| Reading a PDF page again for its form fields, and separate passes for redacted, hidden and doubtful characters | A form is flattened and read once, and each character has one state | 102 |
| Cutting off the overflow of a Word text box, row or frame; accepting tracked changes for the rendering; counting field markers | `covered`, `markup` and `markup` | 41 |
| The forwarders from `Corpus` to its database, and second checks of a file's signature | A subclass and one check. This count includes the new access threads for a share that hangs | 9 |

Both versions read these files and 884 that the tests create. Only quarantined files have another text, and none has left the quarantine.

| Files | Quarantined before | After | With another text |
| --- | --- | --- | --- |
| 726 NDAs in PDF | 14 | 14 | 0 |
| 209 Word templates | 0 | 0 | 0 |
| 335 Word judgments and statutes | 30 | 33, for overflow | 15 |
| 81 test files of pdfplumber | 7 | 7 | 0 |
| 412 web pages and statutes in HTML | 44 | 44 | 0 |

The cost is that an approval now includes the overflowing text. Treating only white fills as paper, in place of the test of contrast, lost the hyphens of one file and was reverted.
These would give about 500 more lines, which is still too few. The sizes are estimates.

| Kept | Lines | Why |
| --- | --- | --- |
| Linked style sheets | 95 | An approved page would contribute its hidden text |
| Chromium | 75 | All 98 statutes in HTML need it, and would be quarantined |
| A LibreOffice that keeps running | 65 | A conversion takes 0.2 s instead of 1.7 s |
| The geometry that selects the PDF pages to render | 60 | Text in CJK fonts that are not embedded would be lost, and we estimate three times the CPU time |
| Direct calls of PDFium for each character | 45 | The wrappers of pypdfium2 are slower |
| `LISTNUM` and `AUTONUM` fields | 45 | Contracts number their clauses with them |
| The migration of a corpus of 0.5.0 | 40 | Its evaluation set would be lost |
| The rules for encodings | | One call of `turbohtml` read `£` as cp1250. `chardet` did so with "Müller", and misses a declaration after 4 kB |
| The own cascade of styles | | That of `turbohtml` lacks `clip`, `text-decoration` and `font-family` |

## Wrong guesses

- We estimated two to three times the lines that each deletion gave. `duplicates` finds no pair in `documents/`, and `vulture` no dead code.
- We expected the rendering to slow PDF files down. It costs about what the geometric rules did.
- The first timings were 2.4 s per NDA in both versions. A product with `[1, 1j]` woke OpenBLAS's threads, which then spun. A view of the array takes 0.15 s with the default threads.
- PDFium drops an `X` that is printed on an `X`, so no test of glyphs sees that strike. The repeated text object shows it.
- PDFium returns a control code for a hyphen at the end of a line, also for one that strikes a letter.
- Dropping the styles in `noscript`, as a browser with scripts does, read text that the offline page hides. They are now a doubt.
