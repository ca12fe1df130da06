# Reading tables, emails and names without guessing

Each reader guessed once, and a wrong guess either lost a file or let an excluded record through. Three rules replace the guesses.

## A dialect must fit the whole file

The header is the first row that names a trained column. A row below others counts only if those cannot be the start of a table, so that "Review of contract text" in a billing
export is no header. The quoting is the first of four (standard, Spark's backslashes, none, none with backslashes) under which every row has the header's width.
If none fits, the standard one reports the rows that do not. Choosing the dialect with the fewest errors was rejected: without quoting, the inner lines of a damaged
file's cells become rows that lack their client.

Of 400 files of 12 CUAD contracts or clauses, with four delimiters, five headers and three encodings, all were read exactly; one had a warning about its code page.

The round trips found these mistakes in the first version:

- `escapechar` of Python's `csv` removes every backslash, so it silently accepted unquoted files with Windows paths.
- Tolerating empty cells at the end of a row cut the final comma from the texts of a one-column file.
- The header `\ttext` of a pandas series also names a text column when it is split at commas.

## An ambiguity gives a record the fields of every reading

A quoted cell of several lines can be valid without quoting too. A name in a ZIP file, a raw email header or a short table does not show its code page.
No choice is safe there, and refusing would lose ordinary files. So the text comes from the likeliest reading, and exclusions match all of them. Bytes of an unknown encoding
travel as surrogate escapes, and `list_spellings` decodes them in 37 code pages. A false match needs a pattern that equals another client's name in a wrong code page.
Preferring the unquoted reading for tabs was a wrong guess: it split contracts with numbered clauses. Standard quoting now has precedence with every delimiter,
so an unquoted file with one unclosed quotation mark at the start of a cell is read only up to it, and reported.
A `--redact` list takes the union too, without short decodings that have symbols, since their remaining letters can be an ordinary word.

## Values are normalized in one module

`spellings.py` serves paths, cells, nested values and headers. It errs toward withholding: `matter=7.10` also withholds matter 7.1, because a float cannot tell them apart.
Commas first did not split a cell, so that `client=Acme` would not match "Acme, Inc.". That leaked "Bolt, Acme", and now both match.

## Cost

CPU seconds for 50,000 records of 1 kB, in two alternating runs. A text table is read once more for its encoding, and a CSV file again for its quoting.

| Step | Before | After |
| --- | --- | --- |
| Reading CSV | 2.8–3.0 | 5.0–5.2 |
| Reading JSON Lines | 2.0–2.3 | 2.9–3.0 |
| Reading Parquet | 2.1–2.8 | 3.5 |
| Matching three patterns, now with a cache of short values | 3.4–4.8 | 2.1–2.4 |

Splitting at commas raised the matching of 10,000 rows with a note of 20 words from 1.35–1.44 to 1.86–1.98 s, in three alternating runs. A list of 768 floats fell from 35–38 to 2.6–2.7 ms.

`--pseudonymize amounts` went from 0.95 to 0.90 MB/s on CUAD, and ran at 0.30 MB/s before its expression tested first whether a word can begin a match.
