# A rendered web page lost lines that look like page numbers

- **Found by:** the model that [compared saved pages with a browser](bug-hiding-class-loses-text.md).
- **Symptom:** A number or a recurring line at the edge of a printed page was left out and reported as hidden.
- **Cause:** The PDF reader removed running lines, which a web page does not have.
- **Fix:** `has_running_lines=False` skips that step. So that printing adds no such lines, a table's header and footer are printed once,
  and the margin rules of `@page` are emptied. Chromium printed those despite `margin: 0`, and on a single page their text was already read.
- **Tests:** `test_number_at_the_top_of_a_rendered_page_is_read`, `test_rendered_table_of_several_pages_has_each_row_once_and_no_print_margins` and `test_print_margin_of_a_rendered_page_is_skipped`
