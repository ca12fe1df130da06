# Text that a script or a remote style sheet hides was read

- **Found by:** the measurement of the readers; `noscript` and `<s><c>` by an independent model that checked their fixes.
- **Symptom:** A note that `note.hidden = true` or a library's class `d-none` hides was trained on. So was text that only a style in
  `noscript` reveals, and a strike that begins like EDGAR's column markers.
- **Cause:** The reader neither runs scripts nor loads remote files, and took the result for what is displayed.
- **Fix:** Inline scripts are parsed with tree-sitter. What the code that runs at the load may hide is left out and reported, and so are the usual
  hiding classes in a page with a remote style sheet. Styles in `noscript` only hide. An `<s>` with an end tag is a strike.
- **Failed:** Leaving out all that any branch hides removed the whole article of a page that selects its language. An element that another
  branch shows is therefore read.
- **Rejected:** Running the scripts in Chromium, which has no sandbox as root and could then open an excluded file. Leaving out every
  element that a remote sheet could hide, which is the whole page.
- **Still open:** Computed names, linked scripts and other classes. The content of a remote sheet is not in the file, so no reader can decide those.
- **Cost:** Two dependencies, and 2 ms per page. Of 1,378 public pages, none of the terms of service and judgments changed; they have no scripts. 30 of
  Readability's 130 saved news pages have such elements: menus, advertisements and labels for screen readers. Of their articles, as Readability's tests
  give them, only hidden skip links are lost. Whether two conditionally hidden widgets are displayed online is undecided (model-labelled).
- **Test:** `test_html_styles.py`
