# A fixed CSS watermark was read once per printed page

- **Found by:** an independent model that checked the corrections of the HTML reader.
- **Symptom:** `body::after{content:'DRAFT';position:fixed}` put `DRAFT` into the text of every printed page.
- **Cause:** Chromium repeats fixed boxes on each page. `print_layout.js` prevented that only for elements, which have inline styles.
- **Fix:** In a document with several printed pages, the text of a fixed `::before` or `::after` is made transparent. It is thus omitted like a running header, without a report.
- **Rejected, not built:** Changing `position`, as for elements. That also moves a background that covers other text.
- **Measured:** None of the 330 [public pages](bug-script-order-and-mechanism.md#public-pages) changed. No hidden text became readable in 103 generated pages with banners, overlays, shadows,
  rotations and backgrounds. Only the watermark was removed, except in two pages whose white word was legible only on a black watermark letter of 3,000 pixels.
- **Limits:** Text with three equal characters in sequence still repeats, because `XXX` can strike other text. A large watermark behind the body text still repeated
  on a dark or pictured background, or behind translucent or clipped text, until [another fix](bug-large-transparent-text-read.md).
- **Also seen:** `Clause 11` in the same line as a watermark was read as `Clause 1 1`, with and without this fix and in 0.4.0. It has [its own fix](bug-pdf-line-break-inside-word.md).
  The background of a fixed `::before` banner also covered the first lines of each printed page, which were omitted with a report, with and without this fix.
  A banner in the upper half of the window is now positioned absolutely, so it covers only the text that scrolling cannot reveal. Three generated pages went from 194 or 196 of 200 lines to all.
  A banner at the bottom or in a positioned element would then cover other text than on the screen, and a shadow, an outline or a transform can cover the whole window. These still repeat, as does a banner without a word.
- **Regression:** An independent model that checked this fix found that it also omitted fixed text inside an element with `transform`, `contain` or `will-change`, which is printed only once.
  `hasFixedContainingBlock` exempts that text. A first attempt used the `offsetParent` of a fixed child element, and repeated the watermark of a `body` with `zoom`.
- **Tests:** `test_fixed_generated_text_is_not_repeated` and `test_fixed_generated_text_with_a_containing_element_is_read_once`. The last case of the former is expected to fail,
  as are the last two of `test_text_that_scrolls_under_a_fixed_generated_banner_is_read`.
