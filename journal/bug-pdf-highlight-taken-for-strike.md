# Text under a freehand highlight was dropped as struck

- **Found by:** an independent model that reviewed the fixes to the document readers, before their release.
- **Symptom:** The words under a highlighter's stroke were left out and reported as redacted. 0.4.0 read them.
- **Cause:** Both a pen and a highlighter make an ink annotation, whose points have no width.
- **Fix:** An ink annotation is no strike if its intent is `InkHighlight`, or its appearance has only translucent strokes of at
  least 5 points. The visibility check still applies to the text under it.
- **Cost:** A highlight without that intent, whose appearance is missing, nested in another form or a filled outline, still counts
  as a strike.
- **Test:** `test_pdf_omissions.py::test_only_a_wide_translucent_stroke_is_a_highlight`
