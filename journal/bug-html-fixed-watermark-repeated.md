# A fixed CSS watermark was read once per printed page

- **Found by:** an independent model that checked the corrections of the HTML reader.
- **Symptom:** `body::after{content:'DRAFT';position:fixed}` put `DRAFT` into the text of every printed page.
- **Cause:** Chromium repeats fixed boxes on each page. `print_layout.js` prevented that only for elements, which have inline styles.
- **Fix:** In a document with several printed pages, the text of a fixed `::before` or `::after` is made transparent. It is thus omitted like a running header, without a report.
- **Rejected, not built:** Changing `position`, as for elements. That also moves a background that covers other text.
- **Measured:** None of the 330 [public pages](bug-script-order-and-mechanism.md#public-pages) changed. No hidden text became readable in 103 generated pages with banners, overlays, shadows,
  rotations and backgrounds. Only the watermark was removed, except in two pages whose white word was legible only on a black watermark letter of 3,000 pixels.
- **Limits:** Text with three equal characters in sequence still repeats, because `XXX` can strike other text. A large watermark behind the body text still repeated
  on a dark or pictured background, because [it counts as visible](bug-large-transparent-text-read.md).
- **Also seen:** `Clause 11` in the same line as a watermark is read as `Clause 1 1`, with and without this fix and in 0.4.0. The test therefore has 10 clauses instead of 60.
- **Test:** `test_fixed_generated_text_is_not_repeated`. Its last case is expected to fail.
