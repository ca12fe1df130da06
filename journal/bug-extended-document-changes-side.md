# Documents changed their side when the same terms were appended to them

- **Found by:** an independent model that tested [the change that caused it](bug-replacing-draft-changes-side.md).
- **Symptom:** Contracts of 300 words were extended by the same 1,500 words. Of 40 such files, 37 became held out. Of 100, 5 moved into training. Now none moves.
- **Cause:** An edited file kept its side only at a similarity of 0.55 to its old text. The edited files formed one unit, which got one side.
- **Fix:** The file keeps its side from `MINIMUM_EDIT_SIMILARITY`, 0.03. Below 0.55, its old contract can still pass its side to a draft at another path.
- **Rejected:** Scaling the minimum with the ratio of the lengths (not built) would miss terms that are replaced by others of the same length.
- **Still open:** A draft that overwrites another contract with common clauses counts as an edit, and takes that contract's side.
  Sketches cannot distinguish the cases: in both, the new text resembles another contract more than the file's old text.
  A text below 0.03 counts as unrelated, and takes the side of its unit.
- **Test:** `test_documents_keep_their_sides_when_they_get_the_same_long_terms` in `test_replaced_drafts.py`.
  `test_draft_that_overwrites_a_contract_with_common_clauses_keeps_its_own_side` is expected to fail.
