# Redaction, pseudonyms and the memorization test

A legend in 29 contracts of one firm came out of another firm's adapter, with its price. Differential privacy does not protect text in many contracts.

## Where and how it is stored

Redaction runs on a whole contract before it is split into passages, because a term can cross a passage's end, and so that the corpus never holds the term.
Exclusions fingerprint the original. The flags are lines of `exclusions.txt`, which already has the discard, the detection of a lost file and the tag
in the cluster's mark; a separate file would have needed all three again. The line names the list instead of copying it, so that a firm
maintains one file. Its terms are [stored as well](bug-deleted-redact-term-trained.md), so that a deleted one stays redacted.

## Matching

One rule replaces rules for case, spacing, hyphenation, ligatures and punctuation: compare the folded letters and digits with Aho-Corasick, and require word boundaries in the original.
By itself that lets a short name match ordinary words ("Tobe", "to be"), hence the two minimum lengths.

| Terms | Build | Search of 200 CUAD contracts, one core |
| --- | --- | --- |
| 10 | under 0.1 s | 25 MB/s |
| 100,000 | 0.9 s | 10 MB/s |

A text of 54 MB took 3 GB in one piece, so the search works in chunks.
Reading a `.csv` file with every delimiter at once seemed the safe side, but it splits `4,750,000` into the terms `4` and `750`.

## Pseudonyms

A substitute's seed is the text that remains. A seed from the original, even with the contract's text as salt, would let whoever knows the rest of a contract test a guess.
One pseudonym for a name in all contracts would be memorized like the name.

Presidio needs a spaCy model, which is not on PyPI. Neither that nor a GLiNER model could be tested, so names use a `transformers` pipeline, with Faker's
substitutes, and amounts use the currencies of Babel. Recall is of the 305 occurrences of CUAD's labelled parties in the first 4,000 characters of 60 contracts.

| Model | Recall | Characters per second and core |
| --- | --- | --- |
| `dslim/distilbert-NER` | 84% | 2,500 |
| `dslim/bert-base-NER` | 90% | 1,100 |
| The same, only around the first two occurrences of each capitalized phrase (chosen) | 90% | 1,400, and 3,200 on five whole contracts |

It replaces 8% of those characters; its precision was not measured. The raw labels were unusable: they split "Bon-Ton", and replaced "Licensor" and "Investment" throughout a contract.
Names remain slow: 50,000 contracts of 50 kB would take 14 hours on 16 cores.

## The legend

Two firms had 100 CUAD excerpts of 400 characters each, and 29 of the first firm's began with the legend. `EleutherAI/pythia-14m`, rank 16, 16 steps a round. Each run
paused itself when the held-out loss rose.

| First firm | Last version | `sparsemerge-memorization` on that version |
| --- | --- | --- |
| No flag | 13 | Completes the price, with probability 0.49; the base model has 4e-7 |
| `--redact` | 17 | Does not complete it |
| `--pseudonymize names amounts` | 18 | Does not complete it |

The results of these runs were versions 4, 5 and 4, and none completed the price. The leak was in a version that every member had downloaded, but that no
trainer keeps; the operator can export it for the test.
