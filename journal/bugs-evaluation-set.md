# Bugs in the evaluation set

Assigning each draft to training or evaluation by its history never converged. The set is [now frozen](evaluation-set.md).
Each entry describes the code of its time. Independent models found most of these bugs.

## A new corpus format would have discarded the held-out split

- **Found by:** a developer, before raising the format from 6 to 7 so that the corrected readers read all files again.
- **Symptom:** After a rebuild, an edited contract can get the other side, so the held-out loss would include contracts that were trained on.
- **Cause:** Any earlier format was dropped with all of its tables.
- **Fix:** A corpus of format 6 only loses the signatures of its files, in one transaction. The next scan treats each file as edited, so present and absent contracts keep their sides.
  Unsent training is discarded only if a text has changed or is gone. Earlier formats are still rebuilt.
- **Result:** A corpus of 100 edited pages that 86a0f95 wrote kept its sides and lost its wrongly stored text. A rebuild moved one of its two held-out pages into training.
- **Cost:** The first start reads every file. 86a0f95 refuses the upgraded corpus.
- **Test:** `test_corpus_of_format_6_is_read_again_and_keeps_its_sides_and_withdrawals`

## A draft from a shared form got the other side than its contract

**Found by** an independent model that checked the corrections of the restore, the held-out split and the PDF reader.

**How it showed.** Among contracts with a similarity near 0.55, 13 to 17 of 750 added drafts were on the other side of the held-out split than their retained contracts.

**Cause.** A new contract took the side of its unit. That unit can have contracts of both sides, and need not contain the draft's contract, even in the first scan.

**Fix.** A new group takes the side of the most similar earlier one, unless 16 groups are within 2.5 times that distance, as the contracts from one form are.
Without that condition, a held-out blank form would hold out every contract that is made from it. A new record takes the side of its `"contract"` value. Units are unchanged.

| Synthetic contracts, with 150 words from a form | Drafts on the other side, of 3,000: before | With a ratio of 3 | With 2.5 |
| --- | --- | --- | --- |
| 62 own words, 30 per form, one word added | 76 | 0 | 0 |
| The same in one scan | 43 | 0 | 0 |
| Also 3 words replaced | 39 | 0 | 0 |
| Also 7 words replaced | 129 | 13 | 0 |
| 8 per form, 7 words replaced | 73 | 0 | 0 |
| 20 own words, 300 per form, 3 words replaced | 10 | 6 | 1 |

The ratio was chosen on these cases. Their held-out share changes by at most 0.4 percentage points.

**Cost.** The first scan of 20,000 records from one form takes 7.9 s instead of 4.1 s, and a scan that adds one takes 1.6 s instead of 1.7 s (one run each, on a shared machine).
Up to about 15 contracts follow a blank form to its side: of 200 that were added to a held-out one, 0 to 24 more were held out than before, in 20 trials.

**Still open.** A draft that is hardly closer to its contract than to the others takes the side of its unit.
As before, if the contracts from a held-out form have a similarity of almost exactly 0.55 and arrive in small batches, about half of them are held out.

**Tests.** `test_drafts_from_shared_forms_take_the_sides_of_their_retained_contracts` and the three tests after it.
`test_heavily_revised_drafts_from_shared_forms_take_the_sides_of_their_contracts` is expected to fail.

## An extended file changed its side of the held-out split if its sketch was missing or dissimilar

**Found by** an independent model that checked the corrections of the restore, the held-out split and the PDF reader. No release has this bug.

**How it showed.** Of 40 documents of 300 words that got the same 10,000 more, 13 to 20 became held out. Single records with a `"contract"` field moved too.

**Cause.** An edit was recognized only by the two sketches. Such a record has none before the grouping, and the similarity of texts of very different lengths is small.

**Fix.** With the finder's patch, the shingles of the two texts are compared exactly if the sketches show no edit. Its time was not measured.

**Failed attempt.** At first an overlap of 3% sufficed. Another independent model showed that renumbered files with a common heading or prompt then took the sides of their paths.
With its patch, the overlap must be 55%, and a record with another `"contract"` value is no edit.

**Tests.** `test_extended_document_keeps_its_side_without_a_similar_sketch`, and the two tests of renumbered files that follow it.

## Documents changed their side when the same terms were appended to them

- **Found by:** an independent model that tested [the change that caused it](bugs-evaluation-set.md#a-draft-that-replaced-a-contract-changed-its-side-of-the-held-out-split).
- **Symptom:** Contracts of 300 words were extended by the same 1,500 words. Of 40 such files, 37 became held out. Of 100, 5 moved into training. Now none moves.
- **Cause:** An edited file kept its side only at a similarity of 0.55 to its old text. The edited files formed one unit, which got one side.
- **Fix:** The file keeps its side from `MINIMUM_EDIT_SIMILARITY`, 0.03. Below 0.55, its old contract can still pass its side to a draft at another path.
- **Rejected:** Scaling the minimum with the ratio of the lengths (not built) would miss terms that are replaced by others of the same length.
- **Still open:** A draft that overwrites another contract with common clauses counts as an edit, and takes that contract's side.
  Sketches cannot distinguish the cases: in both, the new text resembles another contract more than the file's old text.
  A text below 0.03 counts as unrelated, and takes the side of its unit.
- **Test:** `test_documents_keep_their_sides_when_they_get_the_same_long_terms` in `test_replaced_drafts.py`.
  `test_draft_that_overwrites_a_contract_with_common_clauses_keeps_its_own_side` is expected to fail.

## A new draft moved a held-out contract into training

**How it showed.** After the signed versions were added, 4 of 4 held-out contracts were trained on.

**Cause.** The split hashed the longest draft of a group.

**Fix.** A contract keeps its side. A new draft joins its group's side, and an edited document that of its earlier text.

**Cost.** The split depends on earlier scans, so a rebuilt corpus can choose another. Private training still chooses by the longest draft alone, because
a unit must not depend on earlier contracts. It reports no held-out loss, but the report of `sparsemerge-adapt` can then include such a contract.

**Test.** `test_contract_stays_on_its_side_of_the_split`.

## Lightly revised and returning drafts from shared forms can change their side

**Found by** an independent model that tested the [sides of drafts](bugs-evaluation-set.md#a-draft-from-a-shared-form-got-the-other-side-than-its-contract). Both cases are open, and their tests are expected to fail.

| | A draft with 8 of 213 words replaced, in the first scan | A draft at the path of a contract that an earlier scan removed |
| --- | --- | --- |
| Cause | Scattered edits change five shingles each, so the form's other contracts are about as similar. | The side of its unit overrides that of the path. |
| Attempt | A distance ratio of 1 instead of 2.5 | The path's side first in `ASSIGN_SIDES` |
| Result | Contracts follow a held-out blank form, and three tests of that fail. | The test passes, as do the others in `test_replaced_drafts.py`. Not adopted: a draft of another contract that reuses the path would take its side unless it matches its own contract, and that was not measured. |
| Test | `test_lightly_revised_drafts_from_shared_forms_get_one_side_in_the_first_scan` | `test_drafts_from_shared_forms_that_return_at_their_paths_keep_their_sides` |

## A private member evaluated contracts that it had trained on

**Finder.** An independent model that tested the member's side.

**Symptom.** After 43 held-out contracts were edited, private training sampled about 54 units instead of 16. The held-out loss and `sparsemerge-adapt` still used all 43.

**Cause.** Private training splits by `group_key`, which an edit changes. Evaluation used the inherited `is_held_out`.

**Fix.** The private split must not depend on other contracts, so it stays. A member that is or was private evaluates only passages that both splits hold out. The cost is a smaller held-out set after edits.
A reviewing model found that with `--distinct-contracts`, 9 of 18 evaluated passages were still trained on through near-duplicates. A passage is now omitted if the `group_key` of any contract with it is for training.
Without that flag, this also omits most passages that a held-out contract shares with its drafts.

**Test.** `test_private_member_evaluates_no_trained_passage` and `test_private_member_evaluates_no_passage_of_a_distinct_near_duplicate`.

## Deleting a training contract moved the draft of a held-out one into training

- **Found by:** an independent model that tested [the change that caused it](bugs-evaluation-set.md#a-draft-that-replaced-a-contract-changed-its-side-of-the-held-out-split).
- **Symptom:** Among contracts from shared forms, a draft was added beside each held-out contract, and a fifth of the training files was deleted.
  Of 71, 70 and 48 drafts, 14, 20 and 14 were for training. Now none is.
- **Cause:** A new group was compared only with removed contracts, so a similarity of 0.56 to one overrode 0.99 to a retained contract.
- **Fix:** `match_sketches` also gets the retained sketches. A more similar one cancels the match, and the group takes the side of its unit.
- **Cost:** A scan that both removes and adds contracts indexes all sketches twice. With one replaced file beside 20,000 records from one form,
  it takes 4.0 to 5.0 s instead of 3.2 to 3.6 s (3 consecutive scans each, on a shared machine).
- **Test:** `test_drafts_of_a_retained_contract_ignore_a_less_similar_removed_one` and
  `test_removing_training_contracts_moves_no_draft_from_the_same_form_into_training` in `test_replaced_drafts.py`

## A draft that replaced a contract changed its side of the held-out split

**How it showed.** When `7 signed.txt` replaced `7.txt`, or an export was rewritten with one more word per record, 18 of 19 held-out contracts moved into training.
So did 19 of 19 drafts that overwrote the files of unrelated training contracts.

**Cause.** The sketch of a replaced contract was deleted before the grouping. Any new text of a file got the side of the old one, whatever its group.

**Fix.** The sketches of removed contracts stay in `removed_sketches` until the grouping commits, so they survive an interruption. Each passes its side to the most similar group without one.
The text is deleted as early as before, and units ignore these sketches. A file's new text takes the old side before the grouping only if the two [share text](bugs-evaluation-set.md#documents-changed-their-side-when-the-same-terms-were-appended-to-them).

**Rejected.**

- Grouping new and removed contracts together (not built): one removed held-out contract from a standard form could hold out all new ones.
- Letting an edited document pass on its side by its sketch too: in a test with near-identical forms, sides were wrong. `is_edited` prevents that.
- Keeping the sketches permanently: they reveal withdrawn text. From the sketch of 300 random words and 8 words of context, a search of 5,000 words recovered a missing word in 19 of 20 trials.

**Still open.** A draft at another path, or in a file with several records, can therefore change its side if an earlier scan removed its contract.
Sketches also cannot distinguish near-identical forms that are renamed and edited together.

**Cost.** A table and a column in format 6. The scan after a change of all 20,000 records takes 4.7 to 5.3 s instead of 4.0 to 4.5 s (3 runs each, on a shared machine).
After an interrupted grouping, 512 bytes of hashes per removed contract remain until the next scan.

**Tests.** `python/tests/test_replaced_drafts.py`. `test_draft_inherits_the_side_of_a_contract_that_an_earlier_scan_removed` is expected to fail.

## A draft of a held-out contract was trained on at the path of a removed contract

**Found by** an independent model that tested the fix for [outages of a share](bugs-scans.md#after-an-outage-of-a-share-its-contracts-stayed-unused-and-changed-sides).

**How it showed.** Later drafts of 13 held-out contracts were saved at the paths of 13 deleted training contracts. All 13 were trained on.

**Cause.** The side that the corpus keeps for the path of an absent file was assigned before the grouping, so it overrode the side of the draft's group.

**Fix.** That side applies after the grouping, and only to a group in which no contract has one.

**Cost.** Three index lookups per contract whenever the contracts are grouped.

**Test.** `test_draft_stays_with_its_contract_at_the_path_of_a_removed_one` in `python/tests/test_share_outages.py`.
