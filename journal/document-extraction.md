# Choosing document extractors

## Problem

Version 0.1.0 read `.docx` with one XPath and PDF with PDFium's plain text. It trained on hidden and redacted text, lost
clause numbers, left page numbers inside sentences and refused most formats.

The test files were the 209 Word templates of `open-agreements/open-agreements`, their conversions by LibreOffice, the
726 PDF files of `applicaai/kleister-nda`, and small generated files with one feature each.

## Word, OpenDocument and RTF

The reference is LibreOffice's text export, which has 6,846 numbered clauses. A number counts if it has the displayed form.

| Extractor | Right numbers | ms per file | Hidden text | Struck text | Other formats |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 (python-docx) | 82 | 13 | returned | returned | none |
| mammoth 1.13 | 82 | 109 | returned | returned | none |
| docx2python 3.7 | 82; it writes `1)` for 1.1 | 147 | returned | returned | none |
| kreuzberg 4.10 | 1 | 6 | returned | returned | doc, odt, rtf |
| office-oxide 0.1.15 | 82 | 4 | removed | marked | doc |
| anydoc 0.2.5 | 6,319 | 5 | returned | marked | doc, odt, rtf |
| anydoc after our XML pass (chosen) | 6,846 | 14 | removed | removed | doc, odt, rtf |

Numbering is the hard part and hiding the easy one, so anydoc does the first. Its wrong numbers came from numbering an
empty paragraph that holds a section break, and from counting lists with one definition separately; the two were fixed
together. In `.odt` it counted the wrapper items of a resumed list (610 wrong, 34 after the fix). 48 remain wrong in `.rtf`.
It also drops `noBreakHyphen`, which only a generated test showed.

For `.doc`, office-oxide was adopted first. It has no automatic numbers. anydoc has every number
but returns hidden and deleted text, so a file with the bytes of such a property is refused. None of the 209 was.

## PDF

Agreement is the recall of word triples against `pdftotext -layout` (GPL, so not a candidate), on 40 files.

| Extractor | Agreement | ms per file | Columns drawn by row | Rotated page | Headers, redactions |
| --- | --- | --- | --- | --- | --- |
| PDFium (chosen) | 0.996 | 30 | wrong | wrong | kept |
| anydoc | 0.979 | 44 | wrong | right | kept |
| kreuzberg | 0.996 | 59 | wrong | right | kept |
| pdf-oxide 0.3 | 0.983 | 59 | right | wrong | kept |
| liteparse 2.26 | 1.000 | 149 | wrong | right | kept |
| pdftext 0.7 | 0.996 | 202 | wrong | wrong | kept |
| pdfminer.six | 0.988 | 688 | right | loses spaces | kept |

With default settings none does the job, and the two that separate columns agree less on real files. We keep PDFium's
drawing order unless the geometry contradicts it. Files in which a page number interrupts a sentence fell from 260 to 1.
Of 253 line-end hyphens, 249 now stay. The layout and the search for covering shapes raised the time from 23 to 34 ms per file.

Wrong guesses:

- Rendering every page that has a filled shape took 142 ms per file, because browsers draw a white background. Only dark
  shapes and those drawn after their text are candidates now (43 ms). Raw addresses in the object loop gave the rest.
- "A glyph whose box has one color is covered" removed the letter l from 100 of 209 files.
- Testing only the inside of the box still removed r, I and periods from 17 files once white text made whole pages candidates.
  A glyph now needs a uniform box with a margin, or invisible neighbors.
- Searching the file's bytes for `/OCProperties` missed hidden layers in files with object streams.
- A rule for headers that ignored the distance between pages removed a clause that opens a page of each of ten amendments.

## Closing the remaining leaks

The first version listed in its documentation the kinds of hidden text that it still read.

**PDF.** Contrast inside a glyph's box cannot tell whose ink it is, so it kept text under a retyped replacement. The page is
now rendered without text and with each group of non-overlapping candidates, and a glyph counts if it changes pixels. That
one test covers clips, layers, covers and colors. Of 726 agreements it changed one, by 4,670 words of invisible text. Of
pdfplumber's 62 test files it changed five.

**HTML.**

| Option | Result |
| --- | --- |
| A browser | The reference, but a member would have to install one and run its files' scripts. |
| PlutoPrint, and then the PDF reader | Not run: it has no wheel for Linux on ARM, and no scripts. |
| turbohtml's computed styles | Not run: it documents that it skips `@media` and `@import`. |
| cssselect2 and our cascade, skipping what is undecided (chosen) | On 39 styled pages of Readability's tests it returned 96% of the words that Chromium lays out, and 0.3% others. |

Wrong guesses: lxml's parser ends `<strike>` at a `<p>` inside it and puts `<main>` in the head, so turbohtml parses now.
Treating each negative length as a displacement removed articles that `calc(100% - 600px)` centers. Word's own web pages
have a script if they have comments.

**`.doc`.** Extending the search for bytes to sizes, colors and symbols refused 30 of Apache POI's 159 files, and could not see
that anydoc skips numbers in tables. Reading the properties at their positions takes about 220 lines and refuses 4, for fast saves.

**Numbers.** RTF stores each displayed number, so we keep that instead of counting: 48 wrong became 0. The 34 in `.odt` were no
error. LibreOffice's conversion had dropped them, and it displays none when it opens that file.

**Speed.** On the agreements, PDFium alone takes 21 ms per file. Three alternating scans took 22 to 31 ms of CPU time per file in
0.1.0, 55 to 61 in 0.2.0, and 48 to 53 now. Unchecked calls through `map` cost about 0.3 microseconds, but most of that gain pays
for examining every object instead of one in eight. On LibreOffice's files, 3,060 took 12.8 to 15.2 s in 0.1.0 and take 23.7 to
27.4 s. Allocator settings gained nothing. What is left is a native loop, or reading only a sample of the files, which would leave
problems unreported.

## Encodings

On CUAD's 510 contracts saved as Windows-1252, charset-normalizer misread 45, chardet 3, and chardet with only Unicode
and Windows code pages none. Unrestricted, chardet also misread "Fee: £100". Restricted, it misread 34 of 1,800 English
texts of 40 to 1,000 characters; a prior of 0.05 for Windows-1252 removed these errors.

The prior is the only logic around the detector, and we tried again to remove it. On 600 new short English texts it misread none,
`chardet.detect` alone 3, and turbohtml's detector 39. With a hint for Western Europe, turbohtml misread none of them, but 2 of 150 whole contracts
and the Polish, Czech and Turkish samples. The prior stays, because "Ł100" for "£100" is a silent wrong result.

## Pictures and shapes in front of text

Without a layout, a floating signature looks like a pasted black box. Refusing every such picture would refuse signed contracts, and
testing its pixels would miss a "REDACTED" stamp. A picture therefore removes the paragraphs within its vertical reach, at 10 points per line, and only
a filled shape refuses the file. Of 476 readable public word-processor files, one is now refused and five lose paragraphs; none of the six is a contract.
We wrongly took every floating shape of a `.doc` for a cover: Word stores inline drawings so too, which refused three more.

Pages printed by Chromium showed three faults that the agreements had not: a header 4 points above the body, U+2010 as the hyphen, and a footer that is
drawn first, which moved the right column before the left.

## The sample

Keeping the k smallest digests cannot stay uniform after a removal without reading every file again. The limit is now a
function of the passage count, and each contract stores its smallest omitted digest, which names the files to read again.

MinHash over five-word shingles grouped all 510 CUAD contracts with a draft that had 3% of its words replaced or a quarter
cut off, 482 at 5% and 3 at 10%. CUAD itself forms 503 groups. It is written with NumPy because sketches are stored and
must not change with a library's version.

## Whole scans before the renderers

The times are those of `Corpus.scan_files` with the files in the page cache.

| PDF files, AMD EPYC | Measured first scan | 2 million files, extrapolated |
| --- | --- | --- |
| 200,000 hard links to CUAD's 510 contracts, cut to 30,000 characters and saved by LibreOffice | 222 s on 32 threads; 7 s if unchanged | 37 minutes on 32 threads |
| 3,060 of those | 24 s on 3 threads | 4.4 hours on 3 threads |
| The 726 agreements of Kleister NDA, a fifth of whose pages draw each glyph separately | 52 ms of CPU time per file | 9.6 hours on 3 threads |
