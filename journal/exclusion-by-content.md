# An exclusion follows the text

## Problem

Release 0.5.0 recognized an excluded file by its inode, name, size and times, in over 1,000 lines of rules. A copy saved as
`a (1).txt`, an excerpt, a PDF export and an edited draft kept none of those, and were trained on. The same rules excluded the
originals of backups and stopped trainers on coincidences. The property test in `test_excluded_text.py` finds excluded text in
0.5.0's training data with all six seeds.

## Sampling

| Option | Verdict |
| --- | --- |
| Every five-word sequence | 8 bytes a word, more than the text. Not built |
| Those whose hash is a multiple of 16 | 1.8 kB a contract in a prototype, but a 40-word text has none with a calculated probability of 10% |
| The MinHash sketch that groups drafts | Estimates similarity, not containment, so it misses excerpts and bundles. Not built |
| **Winnowing with a window of 12** | Chosen. Any 16 words have a fingerprint. 5.1 kB and 1.7 ms for a contract of 28 kB |

The sample is chosen by the unkeyed hash, and only then hashed with the key. So no decision depends on the key.

## Overlap

125 contracts were excluded, and a variant of each was compared. "Others" are the remaining contracts that were left out, and in
parentheses those that share less than half of their fingerprints. The first four rows preceded the rule of two fingerprints.

| Shared fraction, quotation | Quarter | 60 words | Bundle | 10%, 20%, 30% of words changed | 400 words quoted | Others of 384 in CUAD | Others of 11,074 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.2, no rule | 122 | 118 | 125 | 125, 118, 5 | 57 | 22 (14) | 187 (52) |
| 0.2, 40 of 48 | 122 | 118 | 125 | 125, 118, 5 | 85 | 23 (15) | 191 (56) |
| 0.15, 40 of 48 | 123 | 118 | 125 | 125, 123, 29 | 97 | 26 (18) | 231 (77) |
| 0.3, 40 of 48 | 120 | 113 | 125 | 125, 19, 1 | 76 | 19 (11) | 155 (32) |
| **0.2, 30 of 48** | 123 | 120 | 125 | 125, 119, 4 | 114 | 25 (17) | 249 (88) |

The variants are those of the large corpus, where an excerpt can be common text. In CUAD the chosen rule found 125, 124, 125,
125, 123, 0 and 124. It also found all 24 PDF, Word and OpenDocument exports of eight contracts.

**Wrong guess:** one fingerprint suffices for a text that has only one or two. With 200 excluded records of 8, 20 and 40 words, 121,
146 and 41 of 459 unrelated contracts were left out. With a minimum of two they are 0, 18 and 26. The price is that a long
contract hides an embedded record of 8 words always, and one of 20 words in half of the cases.

## Common text

A form with 500 instances and a secret with 500 drafts differ only in the excluded text's rarest part: no instance has the
excluded contract's parties, while most drafts do. So a fingerprint is common only if it is much more frequent than that part.
Contracts without text of their own count as copies. A draft that is left out stops counting, and the count is repeated.
The decision is stored, so that no later copy changes it.

Each cell is the number of wrong decisions in ten trials with a 300-word text, with all contracts present at the first scan.
A chain is a series of drafts, each derived from the last, whose end differs in a fifth of the words.

| Least weight, identity of a copy | 200 excerpts with a numbered heading | 200 copies of one revision | Chain of 20, 40, 200 | Form with six fields: 20, 40, 200 instances |
| --- | --- | --- | --- | --- |
| 16, the three smallest other fingerprints | 200 | 600 | 5, 2, 73 | 162, 11, 0 |
| 8, two unseen fingerprints | 200 | 200 | 25, 144, 625 | 5, 4, 0 |
| 12, two unseen fingerprints | 0 | 0 | 14, 24, 73 | 79, 4, 0 |
| **16, two unseen fingerprints** | 0 | 0 | 5, 2, 73 | 162, 11, 0 |

No option missed a copy, a bundle or an independent draft with 2% or 10% of its words changed, among up to 200. A ratio of 10
instead of 6 changed nothing. The chosen weight errs toward leaving out: a form with 12 instances is lost entirely.

## What stays tied to files

A new file in a renamed excluded directory, and a file that cannot be read, have no known text. They need the inode and the path.
Storing every earlier path of a moved directory did not terminate on a cycle of links, so an entry has at most one.
The rule for files that leave a directory that the trainer may not list was deleted with the other rules on times. Such a directory is now reported.
A record of 0.5.0 has no text if its original is gone, so its hashes still cover the files that match them, which are then fingerprinted.

A running trainer reads new excluded files only before a submission. Its thread would otherwise hold every update beside a busy directory.

## Cost

CPU time in three alternating runs on 11,345 legal documents, with 1% excluded, and in one run on 100,000 short files:

| Scan | 0.5.0, documents | Now | 0.5.0, files | Now |
| --- | --- | --- | --- | --- |
| First | 51, 53, 49 s | 67, 76, 76 s | 257 s | 298 s |
| Unchanged | 0.0 s | 0.1 s | 20 s | 10 s |
| With a new pattern | 0.6, 0.5, 0.4 s | 7.4, 7.6, 9.3 s | 41 s | 41 s |

A new pattern reads each JSON Lines file again, for its `"contract"` values. The first version compared all contracts with all
excluded texts twice whenever one was new, at 0.34 ms per contract and pass for 20,000 texts. Old contracts now meet only the new texts.

## Erasure

`secure_delete` zeroes free pages, and a rollback journal is deleted by the commit. `synchronous = EXTRA` makes that deletion durable. A write-ahead log would not work on NFS.
SQLite still leaves old bytes in the gap of a page whose cells it has rebalanced: over ten rounds of withdrawals, at most 5 of 9,228 records left a fragment, and 1 of 12,189 at the end.
Keeping erased rows for reuse, or encrypting each contract, would avoid that. Neither was built.
