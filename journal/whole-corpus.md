# Storing every passage

**Problem.** The sample of [member-corpus.md](member-corpus.md) held 35% of the text of 50,000 contracts and 0.9% of that of
2 million, and was drawn with replacement. Its argument, that a run reads fewer tokens than the sample holds, ignored
that a draw uses one window of a passage, and that later runs get the same sample. Private training also lost the low
sampling rate of a large collection.

| Option | Result |
| --- | --- |
| Rotate the sample | Not built. Each rotation reads all files again, for 37 minutes to 10 hours, and a private step must be able to sample any contract. |
| Store an index, and parse a file when it is drawn | Not built. A PDF costs 52 ms per window, and compressed JSON Lines has no random access. |
| Store all text (chosen) | 365 MB for a 336 MB file of 11,345 real contracts, so about 120 GB for 2 million of CUAD's length. It removes the key limit and its rereads. |

**Order.** Keys are hashes of the text, so ascending order is a shuffle, and the whole state is the last key. All processes
advance it in one locked file. A shard per process was rejected: processes use passages at different rates, and their number
can change. Two processes, a SIGKILL and then three processes drew 11,676 passages without a repeat. Passages of a round
that a crash loses count as used, and an added passage waits for its turn in the cycle.

**Scale.** The disk had no room for 120 GB, so the input was 2 million generated JSON lines of 1,400 characters, with
`PASSAGE_LENGTH` set to 100. That gives the real number of rows, 28 million, with a fortieth of the text. A tenth were drafts,
and a tenth came from forms with Zipf frequencies. These are single runs on a busy machine.

| Measure | Value |
| --- | --- |
| First scan | 674 s, of which grouping took 123 s. Any change of the contracts repeats the grouping |
| Unchanged scan of the 2,000 files | 1.1 s |
| Peak anonymous memory | 314 MB, plus 1.4 GB of a mapped temporary file during grouping |
| Database | 6.6 GB |
| One draw, from the page cache | 0.26 ms |

The first attempt maintained the index of keys during the scan. It had written 39 GB after 527 s, with half of the rows,
and was stopped. Creating the index afterwards wrote 16 GB in all. JSON Lines is still read by one process: the 336 MB
took 30 s, against 24 s with the sample.

**Long records.** A window around the response lost the question. Cutting the middle of the prompt was rejected, because
the question can be anywhere and the answer can depend on the removed part. A record now loses its end or is skipped.
