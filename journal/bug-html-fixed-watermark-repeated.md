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
- **Also seen:** `Clause 11` in the same line as a watermark is read as `Clause 1 1`, with and without this fix and in 0.4.0. The cause is unknown.
  The background of a fixed `::before` banner also covers the first lines of each printed page, which are omitted with a report, with and without this fix. No fix was attempted for either.
- **Regression:** An independent model that checked this fix found that it also omitted fixed text inside an element with `transform`, `contain` or `will-change`, which is printed only once.
  `hasFixedContainingBlock` exempts that text. A first attempt used the `offsetParent` of a fixed child element, and repeated the watermark of a `body` with `zoom`.
- **Tests:** `test_fixed_generated_text_is_not_repeated` and `test_fixed_generated_text_with_a_containing_element_is_read_once`. The last two cases of the former are expected to fail,
  as are `test_large_watermark_behind_translucent_or_clipped_text_is_not_repeated` and `test_text_that_scrolls_under_a_fixed_generated_banner_is_read`.
