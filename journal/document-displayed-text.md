# Measuring the fixes for hidden and lost text

Earlier guards against hidden text removed visible text from ordinary files. The readers of 0.4.0 and 0.5.0 therefore read the same
files, and their words and reports were compared. This finds regressions; it does not measure the errors that both versions share.

The sample has 1,456 files, drawn with a fixed seed and a limit per repository and format: 466 `.pdf`, 360 `.docx`, 200 `.md`, 152 `.txt`,
121 `.html`, 104 `.doc`, 42 `.rtf`, 10 `.odt` and one `.wpd`. They come from the four sources of ordinary files in document-rendering.md,
and from the tests of Apache POI, Readability, pdfplumber, striprtf, doctor and the Open Preservation Foundation. The unseen set of
document-overflow.md was not drawn again. The sample was used during the work, so it is not held out.

48 files are unreadable in both versions. 35 files changed. The causes are model-labelled.

| Change | Files |
| --- | --- |
| Gain displayed text: check boxes, numbers in cells, a list's first option, Markdown between two `~~` | 7 |
| A font without Unicode values is reported; some lose its control codes, and one also text beyond the page's edge | 14 |
| Only a new report, of embedded files or of text beyond the page | 3 |
| Lose text beyond the page's edge: one letter of an agreement, and lines of damaged test files | 7 |
| A fuzzer's `.doc` file whose garbage differs | 2 |
| A dynamic XFA form is refused instead of yielding its placeholder | 1 |
| Loses one displayed word of 12,817, in a file with outlined glyphs | 1 |

The first version of the strike rule removed letters from 23 words of that last file. Only this comparison showed it.
