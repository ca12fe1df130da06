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

### Series of drafts

That table missed the worst case: a long text, whose drafts each have a few fingerprints that no earlier one has. The contracts are now counted a second time, from the most different one on,
and one counts only if a tenth of its differences is new. The cells are the drafts that were trained on, of 2,000 in ten series of 200 drafts of 3,000 words, in three orders.

| Rule | Nearest first, farthest first, random | Others withheld of 11,220 legal documents, with 125 excluded |
| --- | --- | --- |
| Two unseen fingerprints | 1,517, 1,181, 0 | 218 |
| Second count | 1,039, 1,116, 0 | 261 |
| **Second count, a tenth new** | 0, 0, 0 | 285 |
| Second count, a third new | 0, 0, 0 | 291 |

The forms did not change. **Wrong guess:** sorting suffices, because the last draft has the edits of all others. Two edits within five words make a fingerprint that only the drafts between them have.
Series of 300 words still lose 208 of 2,000 with every rule. Of those, 59 share under a fifth with the text even before any is common, and such drafts count as unrelated contracts.

Two cases have no fix, because their fingerprints are the same as those of a case with the opposite answer: 16 independent revisions of an earlier draft are a form with its instances,
and an excluded blank form in 40 contracts is a secret in 40 bundles. Quarantining both would break the rule that a common form does not withhold its instances by default.

## What stays tied to files

A new file in a renamed excluded directory, and a file that cannot be read, have no known text. They need the inode and the path.
Storing every earlier path of a moved directory did not terminate on a cycle of links, so an entry has at most one.
The rule for files that leave a directory that the trainer may not list was deleted with the other rules on times. 
A warning for such a directory still trained on its copies. Now an excluded path stops the scan if the cause lies outside it: a permission, an I/O error, a missing renderer or a crash.
A damaged or encrypted file does not, because every large directory has one, and the firm could only skip them one by one. `--skip` now overrides `--exclude` for the same path, as the way to accept the risk.
A record of 0.5.0 has no text if its original is gone, so its hashes still cover the files that match them, which are then fingerprinted.

A directory that moves to another file system keeps no inode, and its unread files have no fingerprints. It is recognized as a new directory with a file that has the name and the text of an excluded one whose directory is gone.

| Rejected without a measurement | Why |
| --- | --- |
| Stopping when a pattern no longer matches | A deletion or an unmounted share looks the same, and a moved subdirectory does not show |
| The rule without "new" | One old copy in `Sales` would withhold all of `Sales` during an outage of the excluded share |
| Withholding only while the known file is there | Deleting that file would release the others |

It costs 8 bytes per directory. The check of patterns with a character class of 0.4.0 was deleted: such a pattern stops the trainer anyway, unless it also matches a name literally.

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

| Option | Verdict |
| --- | --- |
| `VACUUM` after each withdrawal | It rewrites up to 74 GB for one edited file. Not built |
| A key per contract | The key's row would leave the same fragments. Not built |
| **Rows that are never deleted or resized** | Chosen. SQLite overwrites a row of the same size in place, and appends without moving rows. A trigger zeroes the slot, and a passage of the same 64-byte class reuses it |

Of eight seeds with 2,000 records, one left a fragment before. It and three others leave none now. The corpus of 3,782 legal documents grows from 137 to 139 MiB, and its scan takes 32.8, 30.6 and 30.0 s of CPU instead of 33.6, 31.5 and 29.5 s.
