# The mark in a PDF's check box was omitted

- **Found by:** an independent model that checked the [treatment of block characters as shapes](bug-large-transparent-text-read.md), which caused it.
- **Symptom:** With `■` typed over `☐`, or `●` over `○`, the selected option was read like the others: `☐ Yes, renew ☐ No`. The file was reported as partly redacted.
- **Cause:** The mark overlaps the center of the check box, so it counted as a cover. A cover is rendered with the background and is never read.
- **Fix:** `_select_overlapping_shapes` ignores an overlap with `CHECK_BOX_CODES`. A revert would have made text under `█` readable again.
- **Limits:** A `█`, `■` or `●` on the center of any other character, such as a watermark's letter, is still omitted with a report. No fix was attempted.
  That occurred in none of 24 generated files with a watermark and 90 placeholders each.
- **Tests:** `test_mark_in_a_check_box_is_read`. `test_bullet_at_the_center_of_a_watermark_letter_is_read` is expected to fail.
