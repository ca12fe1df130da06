# The conditions of scripts are not evaluated (open)

**Found by** an independent model that checked the corrections of the HTML reader.

**How it shows.** A script that removes only empty paragraphs loses all of them, with a report. Hidden text is read if any branch shows it.
The repeated watermark of the same finding is [fixed](bug-html-fixed-watermark-repeated.md).

**Cause.** No script runs, so every removal counts.

**Attempts.** Each was measured on Readability's 130 saved pages, against the text that Chromium displays with scripts, and on 16 generated scripts.

| Change | Gain | Regression |
| --- | --- | --- |
| Evaluate `!p.textContent` and similar conditions on the parsed page | 3 of 3 generated pages kept their paragraph. No public page changed. | 9 of 9 pages whose script first empties the paragraph, as with `replaceChildren()`, had their deleted text read. |
| A showing branch cancels no hiding | 2 of 2 hidden notes were omitted. | 2 of 2 displayed notes were lost. `spiceworks` fell from 1,091 to 354 words and lost its article, and `webmd-1` lost 59 words. |
| A showing branch cancels only hidings of its own mechanism | 1 of 2 hidden notes was omitted. | 1 of 2 displayed notes was lost. `spiceworks` lost the same article, and `webmd-1` 31 words. |

**Decision.** All three were undone. A condition depends on the state that earlier code leaves, so deciding it needs [the scripts to run](bug-script-hidden-text-read.md).

**Tests.** `test_paragraphs_are_read_if_a_script_removes_only_empty_ones` and `test_text_whose_hiding_depends_on_a_condition_or_the_call_order_is_skipped` are expected to fail.
