# A page was left out if its script removed a style element or set its opacity

- **Found by:** an independent model that tested the [exceptions for hidden pages](bug-html-exceptions-read-hidden-text.md).
- **Symptom:** A page with the usual protection against framing, or one that fades in, was reported as hidden.
- **Cause:** Only assignments to `display` and `visibility` revealed a page.
- **Fix:** A removed `style` element loses its top-level rules that hide `html` or `body`. Its other rules stay, because the removal can be conditional.
  `x.parentNode.removeChild(x)` counts as `x.remove()`. A final `opacity` of 1 applies to the page, but not to other elements.
- **Limit:** No script runs, so a computed opacity is unknown.
- **Test:** `test_hidden_page_is_read_if_a_script_removes_its_style_or_sets_its_opacity`
