# Reading a member's contracts

## Problem

A member has up to two million contracts in mixed formats. Training needs random access to text, every unusable file
must be named, and a restart must not read everything again.

## What is stored

| Option | Why not |
| --- | --- |
| All text, or all tokens | About 100 GB at the 50 kB of an average CUAD contract, a second copy of private data. |
| An index of paths, parsed when sampled | A PDF is parsed in full for one window of tokens, a compressed JSON Lines file has no random access, and a parser failure would interrupt a round. |
| The 250,000 passages with the smallest digests, in SQLite (chosen) | It is a copy of at most 1 GB of private text, which the guide says. |

Sixty rounds of 60 s at 20,000 tokens per second read 72M tokens, less than the sample holds. Selecting by digest is
uniform, independent of the file order, and gives duplicates the same key, so a held-out passage is never trained on.

Two million JSON Lines contracts (3.6 GB) took 78 s on a busy machine. Peak memory rose by 12 MB, the database had
771 MB, and a rescan took 0.2 s. Only the JSON Lines path was timed at this size.

## Parsers

- `.docx`: docx2python was tried first for its footnotes and list numbers. Its source shows that it inserts markup into
  plain text (`<a href=...>`, `----footnote1----`, `<latex>`). python-docx's `paragraphs` omits tables, content controls
  and tracked insertions, which contracts are full of. One XPath over python-docx's tree has neither fault, but has
  no list numbers and footnotes.
- `.pdf`: PDFium. A page with an image and no text counts as scanned, also in a file whose other pages have text.
- Text is UTF-8, with or without a byte-order mark. Other encodings are named as unreadable and never guessed.

Of 64 re-saved variants of a text and a JSON Lines sample, three silently gave other text: two with no-break spaces and
one with trailing spaces. Both are now normalized. The other differences were intended changes or named rejections.

## Bug

The scan's forked workers inherit the trainer's file lock. After a SIGKILL of the trainer they would have waited for
ever, and every restart would have been refused. Found by review; they now exit with their parent.
