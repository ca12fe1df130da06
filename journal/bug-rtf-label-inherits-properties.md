# A numbered RTF paragraph inherited the shading and frame of the preceding one

- **Found by:** an independent model that tested the [bookmarks around labels](bug-rtf-label-removes-visible-text.md).
- **Symptom:** White text was read after a paragraph with dark shading. A clause after a frame was reordered, or lost if the frame had a fixed height. 86a0f95 did neither.
- **Cause:** The bookmark was outside the label's group and before the paragraph's `\pard`, where the preceding paragraph's properties are in effect. LibreOffice applied them.
- **Fix:** The bookmark is inside the group, after the control words that reset the properties.
- **Test:** `test_numbered_paragraph_inherits_no_properties_of_the_preceding_one`
