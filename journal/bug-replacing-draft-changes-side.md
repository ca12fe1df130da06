# A draft that replaced a contract changed its side of the held-out split

**Found by** an independent model that tested the member's programs.

**How it showed.** When `7 signed.txt` replaced `7.txt`, or an export was rewritten with one more word per record, 18 of 19 held-out contracts moved into training.
So did 19 of 19 drafts that overwrote the files of unrelated training contracts.

**Cause.** The sketch of a replaced contract was deleted before the grouping. Any new text of a file got the side of the old one, whatever its group.

**Fix.** The sketches of removed contracts stay in `removed_sketches` until the grouping commits, so they survive an interruption. Each passes its side to the most similar group without one.
The text is deleted as early as before, and units ignore these sketches. A file's new text takes the old side before the grouping only if the two [share text](bug-extended-document-changes-side.md).

**Rejected.**

- Grouping new and removed contracts together (not built): one removed held-out contract from a standard form could hold out all new ones.
- Letting an edited document pass on its side by its sketch too: in a test with near-identical forms, sides were wrong. `is_edited` prevents that.
- Keeping the sketches permanently: they reveal withdrawn text. From the sketch of 300 random words and 8 words of context, a search of 5,000 words recovered a missing word in 19 of 20 trials.

**Still open.** A draft at another path, or in a file with several records, can therefore change its side if an earlier scan removed its contract.
Sketches also cannot distinguish near-identical forms that are renamed and edited together.

**Cost.** A table and a column in format 6. The scan after a change of all 20,000 records takes 4.7 to 5.3 s instead of 4.0 to 4.5 s (3 runs each, on a shared machine).
After an interrupted grouping, 512 bytes of hashes per removed contract remain until the next scan.

**Tests.** `python/tests/test_replaced_drafts.py`. `test_draft_inherits_the_side_of_a_contract_that_an_earlier_scan_removed` is expected to fail.
