# A new corpus format would have discarded the held-out split

- **Found by:** a developer, before raising the format from 6 to 7 so that the corrected readers read all files again.
- **Symptom:** After a rebuild, an edited contract can get the other side, so the held-out loss would include contracts that were trained on.
- **Cause:** Any earlier format was dropped with all of its tables.
- **Fix:** A corpus of format 6 only loses the signatures of its files, in one transaction. The next scan treats each file as edited, so present and absent contracts keep their sides.
  Unsent training is discarded only if a text has changed or is gone. Earlier formats are still rebuilt.
- **Result:** A corpus of 100 edited pages that 86a0f95 wrote kept its sides and lost its wrongly stored text. A rebuild moved one of its two held-out pages into training.
- **Cost:** The first start reads every file. 86a0f95 refuses the upgraded corpus.
- **Test:** `test_corpus_of_format_6_is_read_again_and_keeps_its_sides_and_withdrawals`
