# Undisplayed results of Word fields were read

**Found by** an independent model that tested the member's programs.

**How it showed.** `--print-text` printed the values of SET and ASK fields, and the result of a field in the second paragraph of an IF instruction.
LibreOffice displays none of them. Word was not available.

**Cause.** The reader took every result for displayed, and closed all fields at each paragraph's end, because some writers omit the end of a field.

**Fix.** A SET or ASK field counts as an instruction until its end. Fields continue across paragraphs if the begin and end markers of their part are balanced.
A note whose reference is in an instruction is not read. A visible OpenDocument variable, which LibreOffice converts to SET and REF, is now read once instead of twice.

**Costs.** In a part with unbalanced markers, fields still end with their paragraph. Otherwise one missing marker would remove the rest of the contract.

**Check.** An independent model found `--print-text` unchanged for the 544 distinct `.docx` files of `nationalarchives/tna-judgments-parser` and
`open-agreements/open-agreements`, of which 28 have a field across paragraphs; the fix changed no existing test.

**Tests.** `test_word_fields.py`.
