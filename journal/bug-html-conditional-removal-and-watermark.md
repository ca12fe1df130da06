# A conditional removal loses text, and a fixed watermark repeats (open)

**Found by** an independent model that checked the corrections of the HTML reader.

**How it shows.** A script that removes only empty paragraphs loses all of them, with a report. The text of a fixed `::after` is read once per printed page.

**Cause.** No script runs, so every removal counts. Web pages no longer pass through the removal of running lines, which lost their numbers.

**Decision.** No fix was attempted. Undoing either change would read hidden text or lose visible text.

**Tests.** `test_paragraphs_are_read_if_a_script_removes_only_empty_ones` and `test_fixed_generated_text_is_read_once` are expected to fail.
