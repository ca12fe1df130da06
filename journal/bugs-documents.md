# Bugs in document readers

Most came from rules that inferred visibility from markup and geometry, and each fix caused further cases. Doubtful files are [now quarantined](quarantine.md).
Each entry describes the code of its time. Independent models found most of these bugs.

## A running trainer did not notice a changed web page, or a directory behind a link

**How it showed.** Text that was deleted from a page with a style sheet stayed in the corpus. So did a directory that was moved into an excluded one and
replaced by a link.

**Cause.** A missing signature meant both "read it at each scan" and "unchanged". A signature did not include the file's real location.

**Fix.** The corpus has a signature for each file on which a contract depends, including those that a page links, and each includes the real directory.

**Test.** `test_change_of_a_page_or_its_style_sheet_is_noticed`, `test_directory_that_is_moved_behind_a_link_is_noticed`.

## Eight clause numbers differed from the publisher's

- **Found by:** the measurement in document-rendering.md. A new comparison of 19,378 numbered paragraphs also found eight.

| Count | Cause | Fix |
| --- | --- | --- |
| 5 | The paragraph begins with struck-through text, which the reference includes. | None: the reader is right. |
| 2 | A level's override had both `w:startOverride` and the same `w:start`, which was applied at every restart. | A restart uses the definition's start. LibreOffice has our earlier numbers, with 5.3 twice; Word was not available. |
| 1 | A `LISTNUM` field named one of Word's built-in lists, or an undefined one, and had no number. | Those lists are counted. |

Now 5 differ. The two unseen files behind the 0.6% (document-overflow.md) were not available again. One has a table that is a picture, which is reported;
`test_text_of_a_metafile_picture_is_read` shows that cause and is expected to fail. A metafile's text has no marks for hidden or cropped parts, and was left unread.
LibreOffice fails on the other, which is reported as unreadable.

- **Test:** `test_list_fields_count_in_the_built_in_lists`, `test_start_of_a_level_that_repeats_its_start_override_applies_once`

## White text was read in a cell that clears its table style's fill

- **Found by:** an independent model that tested the [resolution of table styles](bugs-documents.md#text-that-only-a-table-style-strikes-was-read).
- **Symptom:** White text in a header or banded row whose shading is "No Color" was read without a report. 86a0f95 left it out.
- **Cause:** A `w:shd` without a fill was ignored, so the text was compared with the conditional fill of the style, and the file was not rendered.
- **Fix:** Any `w:shd` of a cell overrides that fill, and the rendering decides.
- **Limit:** With `w:val="nil"` instead of `w:fill="auto"`, the text is read, as in 86a0f95. Word was not available to show that cell.
- **Test:** `test_white_text_is_skipped_if_its_cell_clears_the_fill_of_the_table_style`

## A page number beside struck words is read if it is close to the body (open)

**Found by** an independent model that checked the corrections of the restore, the held-out split and the PDF reader.

**How it shows.** On a single page with a margin of 18 px, the page number stays in the text.

**Cause.** It looks like a visible number in a struck last line. Removing both lost such numbers from redlines, which is the larger fault, so the gap decides.

**Test.** `test_page_number_beside_struck_words_close_to_the_body_is_skipped` is expected to fail.

## Deleted and hidden text survived the conversion to .docx

- **Found by:** an independent model that tested the document readers.
- **Symptom:** Deleted fields, moves and frames, hidden text in shapes and Word 2003 XML, and conditional sections were read.
- **Cause:** LibreOffice loses these marks in its import or export.
- **Fix:** They are removed before the conversion, in each format's own markup. A `.doc` file passes through OpenDocument, and its
  deleted characters are erased first, because LibreOffice reads a field's whole result. A field directly between two deletions is
  left out and reported: LibreOffice saves a deleted field without any mark. A rendering with markers evaluates conditions. RTF
  shading patterns become fills, and a shape keeps a fill that has the color of some text.
- **Displayed fields:** That rule also dropped a displayed field between two deletions. It now applies only to files with LibreOffice's
  signature. For those no fix exists: with the field deleted and displayed, the two files' text streams are identical, and their table
  streams differ in four bytes that look like counts of words and characters. That case has a test that is expected to fail.
- **Failed:** Converting `.odt` to `.odt` does not evaluate conditions. Turning `w:vanish` into `w:strike` in Word 2003 XML lost
  that too.
- **Cost:** A second conversion for each `.doc` file, and the dependency olefile. Only generated files test the rules; none was
  saved by Word.
- **Test:** `test_deleted_text.py`

## Blacked-out and hidden text of .docx files was read

- **Found by:** an independent model that tested the document readers.
- **Symptom:** Words on a black shape, under a thick line, on solid shading, under a highlight in a styled table, in a hidden text
  box or without a fill were read.
- **Cause:** Only drawings in front of the text were rendered, patterns and hidden drawings were unknown, insertions were drawn in
  their author's color, and a word without an equal word in the PDF was always kept.
- **Fix:** A run's own background decides without a rendering. Every floating drawing is rendered, with changes accepted. Each
  sequence of unmatched words is one token on both sides, and is matched by its context. Drop caps, check boxes, numbers alone in
  a cell and text boxes without a size are now read.
- **Cost:** 44 of 360 public `.docx` files need LibreOffice instead of 42. A row with `w:hidden` is still read: that property hides only the row's end mark.
- **Test:** `test_deleted_text.py`, `test_word_layout.py`

## Undisplayed results of Word fields were read

**How it showed.** `--print-text` printed the values of SET and ASK fields, and the result of a field in the second paragraph of an IF instruction.
LibreOffice displays none of them. Word was not available.

**Cause.** The reader took every result for displayed, and closed all fields at each paragraph's end, because some writers omit the end of a field.

**Fix.** A SET or ASK field counts as an instruction until its end. Fields continue across paragraphs if the begin and end markers of their part are balanced.
A note whose reference is in an instruction is not read. A visible OpenDocument variable, which LibreOffice converts to SET and REF, is now read once instead of twice.

**Costs.** In a part with unbalanced markers, fields still end with their paragraph. Otherwise one missing marker would remove the rest of the contract.

**Check.** An independent model found `--print-text` unchanged for the 544 distinct `.docx` files of `nationalarchives/tna-judgments-parser` and
`open-agreements/open-agreements`, of which 28 have a field across paragraphs; the fix changed no existing test.

**Tests.** `test_word_fields.py`.

## A footnote between two deletions of a .doc file was dropped

- **Found by:** an independent model that reviewed the fixes to the document readers, before their release.
- **Symptom:** The note was left out and reported as hidden. 0.4.0 read it.
- **Cause:** The rule for fields, whose deletion LibreOffice does not mark, matched any element. A deleted note is marked.
- **Fix:** The rule skips notes.
- **Cost:** A field that is directly between two deletions is still left out and reported, also if it is displayed.
- **Test:** `test_deleted_text.py::test_footnote_between_deletions_of_a_binary_word_file_keeps_its_state`

## The rule for hiding classes raised the number of pages that lose text (partly open)

**Found by** the [measurement of public pages](bugs-documents.md#text-was-read-although-a-script-had-not-undone-its-hiding): 29 instead of 18 of Readability's 127 saved pages lost over 1% of the words that Chromium displays offline.

### Measurement

That measurement's script was not kept, so a developer rebuilt it from its description, which does not say how words are compared. Three comparisons were tried, and the second is closest to it.
The renderer's timeout was 40 s.

| A word of the reference is lost if the text has it | 0.4.0 | Before this fix | After it |
| --- | --- | --- | --- |
| Less often as a word | 29 | 40 | 39 |
| Less often as a substring, without spaces | 19 | 29 | 28 |
| Never as a substring | 15 | 25 | 24 |

With all later corrections, the three figures are 39, 27 and 24.

**The figure remains above that of 0.4.0.** These ten pages are the difference. The descriptions are model-labelled.

| Page | Lost words | Class | Text |
| --- | --- | --- | --- |
| ars-1 | 1.9% | `visually-hidden` | Labels of icons for screen readers |
| buzzfeed-1 | 7.3% | `hidden` | Editors' controls, teasers and a notice about editions |
| cnet-svg-classes | 3.3% | `hidden` | A collapsed comment panel |
| folha | 2.6% | `is-hidden`, `hide`, `sr-only` | A gallery dialog, and both the success and the error message of a form |
| google-sre-book-1 | 2.7% | `hide` | A drop-down table of contents |
| lifehacker-working, lifehacker-post-comment-load | 3.7%, 7.7% | `hide`, `invisible` | Previews of links, a side panel, and menus with both "Follow" and "Unfollow" |
| mozilla-1 | 5.0% | `hidden` | The response to a form that was not sent |
| nytimes-1 | 7.4% | `visually-hidden`, `hidden` | Labels for screen readers, menus and the identifiers of advertisements |
| videos-2 | 12.7% | `hide` | A closed menu |

None of them defines these classes in its own styles, and each lacks its site's main style sheet. For google-sre-book-1 that is a missing local file, so a browser displays the menu of the saved file even online.
The text appears to be hidden on the sites, but that is not confirmed: three searches of public repositories found none of their sheets.

The same file can have a sheet that hides its class or one that does not, so no offline reader is right in both cases. The reference assumes the second for every page.
Matching it means reading `<p class=hidden>` beside a remote sheet, which is the leak that the rule closed.

### Fixed

| Case | Before | Cause |
| --- | --- | --- |
| All sheets are for printing or from a font service | Visible text was lost. | Any remote sheet enabled the rule. |
| `sr-only md:not-sr-only`, `hidden lg:contents`, `hidden md:!block` | Visible text was lost. | These classes were unknown. |
| `hidden md:flex-row`, `hidden lg:grid-cols-2` | Hidden text was read. | A prefix counted as a value of `display`. |
| `html {display: none}` with a script that shows the page | The whole page was lost, also in 0.4.0. | Scripts undid only classes and other scripts. |

Only the last changes a saved page: engadget regains its 2,375 words.

### Rejected, not built

- Reading menus and labels for screen readers would lower the figure by reading hidden text.
- Trusting a definition in the page's own styles: a remote `!important` rule overrides it.
- Ignoring a font service beside a missing local sheet would gain google-sre-book-1, and read what that sheet hides. A page with only missing local sheets is still read as a browser displays it.

### Other losses, shared with 0.4.0

Several of the other 18 pages lose markup that a script writes as text, or text that their own styles clip or draw black on black. Chromium does not finish printing cnet, also without its styles; the cause was not found.
In ietf-1, the PDF reader removes lines as running headers and page numbers, although a web page has none. That was [fixed later](bugs-documents.md#a-rendered-web-page-lost-lines-that-look-like-page-numbers).

**Tests.** `test_hiding_class_applies_only_if_a_style_sheet_can_hide_it_on_a_desktop` and `test_hidden_page_is_read_if_a_script_shows_it_at_the_load`. The two tests after them are expected to fail.

## The conditions of scripts are not evaluated (open)

**Found by** an independent model that checked the corrections of the HTML reader.

**How it shows.** A script that removes only empty paragraphs loses all of them, with a report. Hidden text is read if any branch shows it.
The repeated watermark of the same finding is [fixed](bugs-documents.md#a-fixed-css-watermark-was-read-once-per-printed-page).

**Cause.** No script runs, so every removal counts.

**Attempts.** Each was measured on Readability's 130 saved pages, against the text that Chromium displays with scripts, and on 16 generated scripts.

| Change | Gain | Regression |
| --- | --- | --- |
| Evaluate `!p.textContent` and similar conditions on the parsed page | 3 of 3 generated pages kept their paragraph. No public page changed. | 9 of 9 pages whose script first empties the paragraph, as with `replaceChildren()`, had their deleted text read. |
| A showing branch cancels no hiding | 2 of 2 hidden notes were omitted. | 2 of 2 displayed notes were lost. `spiceworks` fell from 1,091 to 354 words and lost its article, and `webmd-1` lost 59 words. |
| A showing branch cancels only hidings of its own mechanism | 1 of 2 hidden notes was omitted. | 1 of 2 displayed notes was lost. `spiceworks` lost the same article, and `webmd-1` 31 words. |

**Decision.** All three were undone. A condition depends on the state that earlier code leaves, so deciding it needs [the scripts to run](bugs-documents.md#text-that-a-script-or-a-remote-style-sheet-hides-was-read).

**Tests.** `test_paragraphs_are_read_if_a_script_removes_only_empty_ones` and `test_text_whose_hiding_depends_on_a_condition_or_the_call_order_is_skipped` are expected to fail.

## The exceptions for hiding classes and hidden pages read hidden text

- **Found by:** an independent model that tested [those exceptions](bugs-documents.md#the-rule-for-hiding-classes-raised-the-number-of-pages-that-lose-text-partly-open).
- **Symptom:** `class=hidden` was read on a page with a font service whose other sheet comes from a script or a preload link. `hidden md:not-sr-only` was read.
  A page was read although its script hid it again or only cleared its inline style, and a flex layout revealed clipped text. `<body style="display:none">` that a script shows was reported as empty.
- **Cause:** Only declared sheets were counted. Any desktop class cancelled every hiding class. Any showing effect appended `display:block`, after an inline `display:none`.
- **Fix:** The exception for fonts and printing needs a page without scripts and preloaded sheets. A desktop class cancels only a class for the same property.
  The script's last value replaces the page's inline one, unless the script hides the page again.
- **Cost:** A page with a script and only font sheets loses text with a hiding class, with a report.
- **[Fixed later](bugs-documents.md#a-page-was-left-out-if-its-script-removed-a-style-element-or-set-its-opacity):** A page was left out, with a report, if its script shows it by removing a `style` element or by setting `opacity`.
- **Tests:** `test_hiding_class_applies_with_a_deferred_sheet_or_an_unrelated_desktop_class` and `test_page_gets_the_display_value_that_its_script_sets`

## A fixed CSS watermark was read once per printed page

- **Found by:** an independent model that checked the corrections of the HTML reader.
- **Symptom:** `body::after{content:'DRAFT';position:fixed}` put `DRAFT` into the text of every printed page.
- **Cause:** Chromium repeats fixed boxes on each page. `print_layout.js` prevented that only for elements, which have inline styles.
- **Fix:** In a document with several printed pages, the text of a fixed `::before` or `::after` is made transparent. It is thus omitted like a running header, without a report.
- **Rejected, not built:** Changing `position`, as for elements. That also moves a background that covers other text.
- **Measured:** None of the 330 [public pages](bugs-documents.md#public-pages) changed. No hidden text became readable in 103 generated pages with banners, overlays, shadows,
  rotations and backgrounds. Only the watermark was removed, except in two pages whose white word was legible only on a black watermark letter of 3,000 pixels.
- **Limits:** Text with three equal characters in sequence still repeats, because `XXX` can strike other text. A large watermark behind the body text still repeated
  on a dark or pictured background, or behind translucent or clipped text, until [another fix](bugs-documents.md#large-invisible-text-behind-other-text-was-read).
- **Also seen:** `Clause 11` in the same line as a watermark was read as `Clause 1 1`, with and without this fix and in 0.4.0. It has [its own fix](bugs-documents.md#words-on-a-sparse-pdf-page-were-split-into-letters).
  The background of a fixed `::before` banner also covered the first lines of each printed page, which were omitted with a report, with and without this fix.
  A banner in the upper half of the window is now positioned absolutely, so it covers only the text that scrolling cannot reveal. Three generated pages went from 194 or 196 of 200 lines to all.
  A banner at the bottom or in a positioned element would then cover other text than on the screen, and a shadow, an outline or a transform can cover the whole window. These still repeat, as does a banner without a word.
- **Regression:** An independent model that checked this fix found that it also omitted fixed text inside an element with `transform`, `contain` or `will-change`, which is printed only once.
  `hasFixedContainingBlock` exempts that text. A first attempt used the `offsetParent` of a fixed child element, and repeated the watermark of a `body` with `zoom`.
- **Tests:** `test_fixed_generated_text_is_not_repeated` and `test_fixed_generated_text_with_a_containing_element_is_read_once`. The last case of the former is expected to fail,
  as are the last two of `test_text_that_scrolls_under_a_fixed_generated_banner_is_read`.

## A rendered web page lacked the report of possibly garbled text

- **Found by:** a review of the HTML reader.
- **Symptom:** A heading with `letter-spacing: 1em` was read as "S C H E D U L E" without a report.
- **Cause:** Only the text of the PDF reader's result was used.
- **Fix:** Its omissions are kept, except the redacted characters, which are already counted as hidden.
- **Limit:** The PDF reader [does not report every such heading](bugs-documents.md#pdf-text-with-expanded-character-spacing-was-split-into-letters-and-reordered). "Schedule of payments" with that spacing has no report.
- **Test:** `test_rendered_page_reports_possibly_garbled_text`

## Local styles of a web page were ignored

- **Found by:** an independent model that tested the document readers.
- **Symptom:** Text was read that seven forms of local style hide, and text with a dotted or large strike in a rendered page.
- **Cause:** `base` and the `style` elements inside removed elements were deleted first, links were matched as strings, and
  strikes were left to the PDF reader.
- **Fix:** Those elements stay, `rel` and URLs are parsed, a name that differs only in letter case selects Chromium, and the
  computed style decides about strikes. The first option of a list and the values of inputs are read, and EDGAR's `<S>` column
  marker strikes nothing.
- **Cost:** None measured.
- **Test:** `test_every_local_style_applies`

## Chromium printed the text of excluded files

- **Found by:** an independent model that tested the document readers.
- **Symptom:** The text of linked SVG pictures was part of a page's text.
- **Cause:** The content security policy allowed every `file:` URL.
- **Fix:** Chromium loads only data URLs. The reader embeds style sheets, and embeds images with a raster type, which Chromium
  never decodes as SVG. Words that a linked sheet generates are removed and reported. Blocking all images was rejected, because an
  image can cover text.
- **Cost:** A prefix such as "Section" from a linked sheet is lost. A linked SVG picture covers nothing.
- **Test:** `test_chromium_adds_no_text_of_a_linked_file`

## An escape in a removed style element made a page unreadable

**Found by** an independent model that checked the last fixes.

**How it showed.** A page with `content: '\14'` in a `style` element that its script removes was reported with a ValueError. 86a0f95 read it.

**Cause.** [Rewriting that element](bugs-documents.md#a-page-was-left-out-if-its-script-removed-a-style-element-or-set-its-opacity) decoded the escape, and lxml refuses control characters.

**Fix.** They are escaped again.

**Test.** `test_page_is_read_if_its_removed_style_has_an_escaped_control_character`.

## A page was left out if its script removed a style element or set its opacity

- **Found by:** an independent model that tested the [exceptions for hidden pages](bugs-documents.md#the-exceptions-for-hiding-classes-and-hidden-pages-read-hidden-text).
- **Symptom:** A page with the usual protection against framing, or one that fades in, was reported as hidden.
- **Cause:** Only assignments to `display` and `visibility` revealed a page.
- **Fix:** A removed `style` element loses its top-level rules that hide `html` or `body`. Its other rules stay, because the removal can be conditional.
  `x.parentNode.removeChild(x)` counts as `x.remove()`. A final `opacity` of 1 applies to the page, but not to other elements.
- **Limit:** No script runs, so a computed opacity is unknown.
- **Test:** `test_hidden_page_is_read_if_a_script_removes_its_style_or_sets_its_opacity`

## A page was read although its script did not reveal it

- **Found by:** an independent model that tested the [exception for hidden pages](bugs-documents.md#the-exceptions-for-hiding-classes-and-hidden-pages-read-hidden-text).
- **Symptom:** A page was read without a report although an `!important` rule hid it, or its script emptied it. A visible page was left out if a branch cleared its inline `display`. 86a0f95 did neither.
- **Cause:** The script's value was made `!important`, other hiding effects were ignored, and any inline value was removed.
- **Fix:** The value has normal priority, every hiding effect counts, and only an inline `none` or `hidden` is removed.
- **Limit:** A page that one branch shows is read, even if the condition is false. A protection against framing has the same form.
- **Test:** `test_script_reveals_only_a_page_that_a_browser_displays`

## A rendered web page lost lines that look like page numbers

- **Found by:** the model that [compared saved pages with a browser](bugs-documents.md#the-rule-for-hiding-classes-raised-the-number-of-pages-that-lose-text-partly-open).
- **Symptom:** A number or a recurring line at the edge of a printed page was left out and reported as hidden.
- **Cause:** The PDF reader removed running lines, which a web page does not have.
- **Fix:** `has_running_lines=False` skips that step. So that printing adds no such lines, a table's header and footer are printed once,
  and the margin rules of `@page` are emptied. Chromium printed those despite `margin: 0`, and on a single page their text was already read.
- **Tests:** `test_number_at_the_top_of_a_rendered_page_is_read`, `test_rendered_table_of_several_pages_has_each_row_once_and_no_print_margins` and `test_print_margin_of_a_rendered_page_is_skipped`

## A rendered table's header was read once for each printed page

**Found by** an independent model that checked the last fixes.

**How it showed.** With `thead { page-break-inside: avoid !important }`, the header was read seven times. 86a0f95 read it once.

**Cause.** [Running lines are no longer removed](bugs-documents.md#a-rendered-web-page-lost-lines-that-look-like-page-numbers), and the page's rule overrode the one that prevents the repetition.

**Fix.** `print_layout.js` sets that property inline, for each element that is displayed as a header or footer.

**Test.** `test_unbreakable_header_and_footer_of_a_rendered_table_are_read_once`.

## A rendered Word file lost the visible words beside illegible text

- **Found by:** the author of the [same fix for strikes](bugs-documents.md#a-rendered-word-file-lost-the-visible-words-beside-its-strikes), as a known limit.
- **Symptom:** With a floating shape in the file, a blacked-out or tiny "30" before "45 days" also removed the "45".
- **Cause:** The rendering has the illegible runs, and the markup's text lacks them, so they became the counterparts of visible words.
- **Fix:** Each such run is found in the rendering by its text and 16 characters on each side, and is removed before the match. It stays if that passage also occurs elsewhere, because it could then be covered text.
- **Result:** 48 random files in four formats had a vocabulary of 19 words and a shape over every fourth paragraph. Of 5,355 visible words, 28 are lost instead of 333, and 3 extra words are read instead of 27.
  In both counts, 20 words are really covered by the shape of the paragraph above. The other differences were not traced. None of 889 public files changes.
- **Still open:** A passage that recurs, or that differs in the rendering because of a recomputed field or a page header, is matched as before.
- **Tests:** `test_words_beside_a_black_highlight_are_read` and `test_words_beside_tiny_text_are_read`. `test_word_between_a_black_highlight_and_an_outdated_field_is_read` is expected to fail.

## A killed LibreOffice was replaced by one with network access

- **Found by:** an independent model that tested the document readers.
- **Symptom:** After the idle server was killed, the next conversion fetched a document's linked picture.
- **Cause:** The server's supervisor deleted the profile at its exit, and the converting command then started an instance with
  default settings.
- **Fix:** Only the reader deletes the profile, after it has killed the process group. The server and its settings file are
  checked before each conversion. Chromium now also ends with its reader.
- **Cost:** Two shell processes per conversion.
- **Test:** `test_replacement_of_libreoffice_loads_no_linked_content`

## Large invisible text behind other text was read

- **Found by:** the developer of the [watermark fix](bugs-documents.md#a-fixed-css-watermark-was-read-once-per-printed-page), on generated pages. It is older than that fix.
- **Symptom:** A transparent, illegible or covered word of 120 pixels behind the body text of a web page is read, in 7 of 14 pages with such a watermark, mostly dark ones. At 16 pixels, none of 14 was read.
- **Cause:** `pdf_visibility.py` rendered overlapping glyphs separately only if their centers were within 10 points. The pixels of the body text then counted for the large glyph.
- **Fix:** Each glyph's size is its search radius.
- **Failed:** The first version raised an error for a page without a tested glyph, in 12 public files. An existing test also showed it.
- **Measured:** Of 1,934 public PDFs, 550 word-processor files and 330 web pages, one changed: a logo of overlapping letters loses 18 of them instead of 15, with a report.
  The public PDFs took 161 CPU seconds instead of 135, in one run each under unequal load.
- **Cost:** A generated page with 2,300 invisible words, a tenth of them large, needed 206 MiB instead of 113. One with 5,000 overlapping labels needed 356 instead of 143, and fewer labels were read.
- **Regression:** An independent model that checked this fix found that separate rendering ignores a large glyph that is a cover or a background.
  Translucent text under white `█` became readable, and white text on a translucent `■` or `●` was lost. With opaque colors, both errors are older.
  A text object of these three characters now counts as a shape if it overlaps other text, [except a check box](bugs-documents.md#the-mark-in-a-pdfs-check-box-was-omitted).
- **Limits:** White text on any other character is omitted. An outlined white heading of 96 pixels or more, in a translucent element, lost one of two overlapping italic `f`.
- **Tests:** `test_large_transparent_text_behind_other_text_is_skipped`, `test_text_under_block_characters_is_skipped` and `test_white_text_on_a_large_character_is_read`, whose last case is expected to fail.

## A `LISTNUM` field missed its list, and shifted the following numbers

**Found by** an independent model that compared the readers with those of 0.4.0 on 721 public files.

**How it showed.** Statutory instruments had "1.—a)" and then "(1)", where the publisher has "1.—(1)" and "(2)". Release 0.4.0 omitted the first number.

**Cause.** The field names `SEQ1`, and the list is `seq1`. The field therefore counted in a built-in list.

**Fix.** Names are compared in any letter case. Of 657 numbered paragraphs in those instruments, 18 differ from the publisher's XML instead of 159.
17 of them are in one test file of the publisher's parser, and were not examined.

**Test.** `test_list_field_names_its_list_in_any_letter_case`.

## Markdown kept hidden text and lost displayed text

- **Found by:** an independent model that tested the document readers.
- **Symptom:** Nested and upper-case tags and long comments were read, and `<!--` in code removed the rest of a file.
- **Cause:** One regular expression stood for the grammar.
- **Fix:** markdown-it-py finds the constructs, and they are cut from the source. A strike that CommonMark does not close after
  punctuation still counts.
- **Cost:** A new direct dependency. A hiding tag without an end tag removes the rest of the file, which is reported.
- **Test:** `test_text_files.py`

## The Markdown parser dropped files at a placeholder, and read marked text

- **Found by:** an independent model that reviewed the fixes to the document readers, before their release.
- **Symptom:** `<Strike Price>`, EDGAR's `<S> <C>` or the word hidden in a link's title removed the rest of a file. A strike in a
  block of HTML, a comment across an empty line and a `[//]: #` line after a paragraph were read, although 0.4.0 left them out.
- **Cause:** Every tag with a hiding name counted as an element, and attributes were not parsed. CommonMark takes the other three
  for text.
- **Fix:** A placeholder or empty element is text if the file has no end tag of its name. Only the attributes `hidden`, `style`
  and `class` hide. Such marked text is left out wherever it begins outside code.
- **Cost:** A viewer displays that marked text with its markers. It is reported as hidden. Text between two backticks is code, and
  is read even if they were meant as quotation marks.
- **Test:** `test_text_files.py`

## The result of a field in another field's instruction was read

**How it showed.** In a `.docx` file with two fields in the instruction of an `IF` field, the second one's result was read, although only that of `IF` is displayed.

**Cause.** Both the separator and the end of the first field ended an instruction, so the second one ended that of `IF`.

**Fix.** The reader tracks the open results, and the end of a field with a result ends only that.

**Test.** `test_results_of_fields_in_the_instruction_of_another_field_are_skipped`.

## OCR text under its scan is lost if it is short or displaced (open)

- **Found by:** an independent model that moved real OCR layers under their images.
- **Symptom:** OCRmyPDF's `graph_ocred.pdf` lost all 21 words, and another page 21% of its words, each with a report. Invisible OCR text, which
  `ocrmypdf` writes, is not affected.
- **Cause:** A page with a scan and at most 400 drawn characters counts as a scan with a stamp, unless such pages have more distinct text in all. That is
  as in 0.4.0. On a longer page, a line whose spaces are not those of the scan counts as [covered text](bugs-documents.md#other-words-under-a-scan-counted-as-its-ocr-layer).
- **Failed:** Without the rule for stamps, 20 of the 21 words were read, but so were a price and a name under the scan of a different signature page, because
  a line of under five words cannot be compared. With an offset for each line instead of one for the page, the displaced lines were read, but so were
  replaced lines. Only OCR could compare the words.
- **Measured:** Of 14 upright pages with Tesseract's layers in OCRmyPDF's tests, the 7 with at most 61 words lost all, and the other 7 lost at most 2%. The page that lost 21% was not among
  them, so its test has generated lines.
- **Tests:** `test_short_ocr_text_under_its_scan_is_read` and `test_ocr_lines_that_are_displaced_from_their_scan_are_read` are expected to fail.
  `test_short_lines_under_a_scan_of_a_signature_page_are_skipped_and_reported` fails with the first attempt.

## Struck drop-down fields and placeholders of an OpenDocument text were read

- **Found by:** an independent model that tested the changes to strikes.
- **Symptom:** A struck "Acme Holdings" in such a field was part of the text.
- **Cause:** LibreOffice's export to `.docx` drops the character formatting of these fields. Only hidden ones were removed before it.
- **Fix:** Fields whose style has a line-through are removed too.
- **Result:** None of 550 public word-processor files changes.
- **Test:** `test_open_document_field_is_skipped_only_if_it_is_struck` in `test_word_strikes.py`

## PDF text with expanded character spacing was split into letters and reordered

- **Found by:** an independent model that tested the changes to strikes.
- **Symptom:** With a spacing of 2 points, "Buyer" was read as "B u y e r", and the ends of lines followed their paragraph, without a report.
- **Cause:** PDFium generates a space in each wide gap, and drops a drawn space that follows it. The expanded gap between two words also counted as a gutter.
- **Fix:** `pdf_spacing.py` measures the gaps from the origins and the fonts' widths. The spacing at a gap is the nearby width that is most frequent on the page,
  and a wider gap or a drawn space ends a word. The limit for a gutter grows by twice the spacing. Glyphs that may be table cells are reported as possibly garbled.
- **Test:** `test_pdf_spacing.py`, and `test_redline_with_expanded_character_spacing_keeps_its_order` in `test_pdf_strikes.py`

### Result

- In 80 files from LibreOffice and Chromium with spacings of 1 to 6 points, from a seed that was not used during the work, none of 11,003 words is wrong, instead of 5,242.
  No file is reordered, instead of 33.
- Of 1,934 public PDF files, none loses or moves a character, and 12 lose spaces (model-labelled), with the later fixes for [words](bugs-documents.md#pdf-words-were-joined-if-their-gaps-equaled-the-spacing-of-a-heading) and [cells](bugs-documents.md#equally-spaced-cells-of-a-pdf-table-were-joined-partly-fixed).
  Ten have words or test strings joined, such as "WITNESSETH" in an agreement.
  Two are lists of a font's glyphs, which are joined wrongly, one without a report. Eight files get a new report, two of them among the 726 agreements.

### Failed

- PDFium's loose boxes include the overhang of italic glyphs, and the median of the adjacent gaps is a word gap near short words. With both, 74 of 10,554 words were wrong.
- A fixed tolerance for kerning joined "REASONS AND" and "v1, v2,". It is at most half of the spacing.

### Costs and limits

- A row of single letters in narrow cells has the geometry of an expanded word, and is now joined. That is reported only from 0.48 of the font size on.
  `test_letters_in_narrow_table_cells_stay_separate` is expected to fail.
- From 0.75 of the font size on, letters stay separate. Words of under five letters, and gaps of over twice the font size, are then not reported, because ordinary tables have them.

## The mark in a PDF's check box was omitted

- **Found by:** an independent model that checked the [treatment of block characters as shapes](bugs-documents.md#large-invisible-text-behind-other-text-was-read), which caused it.
- **Symptom:** With `■` typed over `☐`, or `●` over `○`, the selected option was read like the others: `☐ Yes, renew ☐ No`. The file was reported as partly redacted.
- **Cause:** The mark overlaps the center of the check box, so it counted as a cover. A cover is rendered with the background and is never read.
- **Fix:** `_select_overlapping_shapes` ignores an overlap with `CHECK_BOX_CODES`. A revert would have made text under `█` readable again.
- **Limits:** A `█`, `■` or `●` on the center of any other character, such as a watermark's letter, is still omitted with a report. No fix was attempted.
  That occurred in none of 24 generated files with a watermark and 90 placeholders each.
- **Tests:** `test_mark_in_a_check_box_is_read`. `test_bullet_at_the_center_of_a_watermark_letter_is_read` is expected to fail.

## PDF content was lost without a report

- **Found by:** an independent model that tested the document readers.
- **Symptom:** Values of XFA and merged forms and typed text were missing, and placeholders and control codes were trained on.
- **Cause:** Only plain forms were loaded, and nothing looked at typed text, embedded files or fonts without Unicode values.
- **Fix:** Fields are loaded for every file, typed text is read like a field, and the rest is reported. An icon on a blank page is
  no scan, and the Arabic ligature lam-alef keeps its order.
- **Failed:** Without a form environment, PDFium flattens a field but does not draw it, so it counted as hidden.
- **Cost:** Mathematical fonts cause reports: 14 of 466 PDF files.
- **Test:** `test_pdf_omissions.py`

## The time to render the decorations of a PDF page was quadratic

- **Found by:** an independent model that checked the PDF fixes. It was caused by the [fix for decorative strikes](bugs-documents.md#pdf-text-under-a-decorative-strike-was-read).
- **Symptom:** A page with 160,000 clipped lines took 224 s instead of 15 s.
- **Cause:** PDFium visits every object of the page to render one decoration.
- **Fix:** Oblique segments are not rendered, and a page has a limit of 300 million visits. A decoration beyond it counts as a rule through its center,
  so text that it fits is left out and reported.
- **Test:** `test_text_under_a_decoration_beyond_the_rendering_limit_is_skipped` in `test_pdf_decorations.py`

## PDF text under a decorative strike was read

- **Found by:** an independent model that tested the changes to strikes. 0.4.0 also reads this text.
- **Test:** `test_pdf_decorations.py`, and `test_text_under_a_strike_of_characters_is_skipped` and `test_text_under_a_decorative_strike_is_skipped` in `test_pdf_strikes.py`.
  An independent model that checked the PDF fixes found the four changed tests of that file stricter, since they only lost their `xfail` markers.

| Strike | Cause | Fix |
| --- | --- | --- |
| LibreOffice's "With /" or "With X", overprinted dashes | Only paths, images and annotations were rules | A text object of only such characters strikes the visible text on its baseline, within its clipping path |
| A wave or gradient | Chromium fills a high rectangle with a pattern, and only its box was tested | PDFium renders each pattern, image, curve or clipped path of a line's height alone, and the rule is measured in the pixels |
| A CSS background on text that wraps | The rule extends beyond the text and is clipped | The same |
| Dots | The last dot can end before the center of the last glyph | The rule includes a glyph that its last dot reaches, and a letter or digit that fits in the next gap |

In the rendering of a word-processor file, a strike of characters counts as strike formatting, so that it
[removes no visible word](bugs-documents.md#a-rendered-word-file-lost-the-visible-words-beside-its-strikes).

### Result

- In 60 generated redlines with 12 kinds of strike, from a seed that was not used during the work, 15 struck or striking characters are read instead of 6,819.
  None of their 22,645 other characters is lost. With the first seed, 3 of 21,914 were: an `i` or `l` that touched a thick wave or dotted line.
- None of 1,934 public PDF files (726 agreements of `applicaai/kleister-nda`, and 1,208 files of pdf.js and Tika) loses a character, and the same 34 are refused.
  None of 550 public word-processor files changes, of which 66 are rendered. The PDF files were used during the work.

### Failed

- Accepting one crossing of the center line for any short wave took a radical sign for a strike in one public file. Only a pattern may have fewer than four.
- Including any glyph that fits in the gap after a dash lost visible commas.
- Taking the background color from whole rows failed for short spans with round corners.

### Costs and limits

- Together with the [fix for character spacing](bugs-documents.md#pdf-text-with-expanded-character-spacing-was-split-into-letters-and-reordered), 200 agreements take 17 to 18 CPU seconds instead of 14 to 16, in three alternating runs.
  That time and the result of the first seed were measured before the fixes for [highlights](bugs-documents.md#a-gradient-highlight-or-a-hatching-removed-its-pdf-text), [forms](bugs-documents.md#a-value-over-the-dashes-or-slashes-of-a-pdf-form-was-left-out) and [shadows](bugs-documents.md#text-with-a-blurred-shadow-was-left-out-of-a-pdf-from-chromium).
- The 15 characters are a lone `i` or comma, whose rule is hardly wider than it is high, punctuation after the last dot, and a lone `X` under an `X`,
  of which PDFium keeps one. `test_comma_under_a_thick_wave_is_skipped` is expected to fail.

## A value over the dashes or slashes of a PDF form was left out

- **Found by:** an independent model that checked the PDF fixes. It was caused by the [fix for decorative strikes](bugs-documents.md#pdf-text-under-a-decorative-strike-was-read).
- **Symptom:** The value was reported as redacted, also in an AcroForm.
- **Cause:** The test for overprinted characters ignored their drawing order and extent.
- **Fix:** Characters that precede the text are no strike if they extend over a font size beyond it, or are a single glyph with another origin.
- **Test:** `test_value_over_the_blank_of_a_form_is_read` in `test_pdf_overprints.py`
- **Limit:** A value that fills its blank of dashes has the operators of a strike, and is left out with a report.

## Text under a freehand highlight was dropped as struck

- **Found by:** an independent model that reviewed the fixes to the document readers, before their release.
- **Symptom:** The words under a highlighter's stroke were left out and reported as redacted. 0.4.0 read them.
- **Cause:** Both a pen and a highlighter make an ink annotation, whose points have no width.
- **Fix:** An ink annotation is no strike if its intent is `InkHighlight`, or its appearance has only translucent strokes of at
  least 5 points. The visibility check still applies to the text under it.
- **Cost:** A highlight without that intent, whose appearance is missing, nested in another form or a filled outline, still counts
  as a strike.
- **Test:** `test_pdf_omissions.py::test_only_a_wide_translucent_stroke_is_a_highlight`

## A gradient highlight or a hatching removed its PDF text

- **Found by:** an independent model that checked the PDF fixes. It was caused by the [fix for decorative strikes](bugs-documents.md#pdf-text-under-a-decorative-strike-was-read).
- **Symptom:** The text was reported as redacted.
- **Cause:** Any rendered band of up to 0.45 of the font size counted as a rule.
- **Fix:** A band that is no wave must be under 0.25 of the font size, measured at half of its contrast. An oblique segment is no candidate.
- **Test:** `test_other_decorations_remove_nothing` and `test_clipped_hatching_is_not_rendered_and_removes_nothing` in `test_pdf_decorations.py`
- **Cost:** Text under a gradient's band of 0.25 of the font size or more is read, even if it is meant as a strike.
  The limit of 0.45 was the attempt to omit such text, and it lost these highlights. A [later fix](bugs-documents.md#pdf-text-under-a-thick-gradient-strike-was-read-partly-fixed) also tests the color and the elevation.

## The joined strike of a table row counted as a border

- **Found by:** an independent model that tested [the change that caused it](bugs-documents.md#a-short-centered-cell-of-a-struck-table-row-was-read).
- **Symptom:** In a PDF from Chromium with one rule per cell, a struck row with an empty first cell or with borders was read completely: 5 of 9 layouts.
- **Cause:** The joined rule replaced those of the cells, and extended too far beyond the text or touched both borders.
- **Fix:** The rule of each cell is tested in addition to the joined one.
- **Result:** None of 1,934 public PDF files changes. In 3 of the 9 layouts, short cells are still read, as before that change, because their own rules look like borders too.
- **Test:** `test_strike_of_a_table_row_with_empty_cells_is_no_border` in `test_pdf_strikes.py`

## Text under a dashed strike was read if the last dash touched the next word

- **Found by:** an independent model that checked the PDF fixes. It was caused by the [fix for decorative strikes](bugs-documents.md#pdf-text-under-a-decorative-strike-was-read).
- **Symptom:** The struck text was read without a report if the strike also began over 8 points before it. 86a0f95 left it out.
- **Cause:** The touched glyph counted as crossed. It is drawn after the strike, so the strike counted as the rule of a form.
- **Fix:** A dashed rule is also tested without the extension at its end.
- **Test:** `test_text_is_skipped_if_its_last_dash_touches_a_later_word` in `test_pdf_strikes.py`

## Words on a sparse PDF page were split into letters

- **Found by:** the developer of the [watermark fix](bugs-documents.md#a-fixed-css-watermark-was-read-once-per-printed-page). An independent model that checked it found the cause.
- **Symptom:** `Clause 11` was read as `Clause 1 1`, and a signature page's `Title: CEO` as `T i t l e: C E O`.
- **Cause:** PDFium puts CR and LF before a text object of one glyph on such a page, presumably because it assumes vertical writing. The watermark only changed the page's proportions.
- **Fix:** `_find_inner_line_breaks` removes a line break between adjacent glyphs whose boxes have the same top and bottom.
- **Measured:** 13 of 1,934 public PDFs changed. Twelve lost only spaces, among them nine contracts with split words. In the other, a running footer is now recognized and removed.
  One of 330 web pages changed, from `1 1 1` to `111`, and none of 550 word-processor files.
- **Limits:** Small capitals are still separated from their larger initial, as in `O THER`.
- **Test:** The third case of `test_fixed_generated_text_is_not_repeated`.

## A strike that extends far beyond both ends of its PDF text counted as a border (partly fixed)

- **Found by:** the model that wrote [the test for strikes](bugs-documents.md#struck-lines-of-an-ordinary-pdf-redline-were-read).
- **Symptom:** A short word under a long line was read without a report, such as a centered cell of a struck row.
- **Cause:** Any rule beyond both ends that was over twice as long as the text counted as a border.
- **Fix:** Such a rule is a strike if it is one line or dashed, is drawn after the text, is under 300 points long and joins no upright lines.
- **Result:** None of 1,934 public PDF files changes. Of 286 generated ones, one loses a struck cell.
- **Test:** `test_text_under_a_much_longer_strike_is_skipped` in `test_pdf_strikes.py`

### Failed

- Without the limit on the length, no public file changes either, but `test_underlines_and_table_rules_do_not_strike_text` loses the text that a page-wide table rule crosses.
  `test_other_rules_remove_nothing` requires the same for a border with a part for each cell.
- Also accepting rules that precede their text lost characters in 13 public files, 12 of them copies of one paper, and the typed name in 27 generated forms.

A strike can have the same operators as each of these rules, so `test_text_under_a_strike_that_looks_like_another_rule_is_skipped` is expected to fail.

## A page number beside struck or white words was read

- **Found by:** an independent model that tested [the change that caused it](bugs-documents.md#the-visible-words-of-a-pdf-redline-were-reordered).
- **Symptom:** The text of 4 of 4 single pages ended with the page number.
- **Cause:** A number that shared its fragment with hidden words never counted as a page number.
- **Fix:** It can count as one in the first or last row, if the gap to the adjacent row exceeds `MAXIMUM_LINE_GAP`.
- **Result:** None of 1,934 public PDF files changes.
- **Still open:** Any number that remains alone in such a row is omitted, as before that change. Among 286 generated PDF files, that affects
  the only unstruck cell of a table at the top of a page, and the number of a struck footnote.
- **Test:** `test_page_number_beside_struck_words_is_skipped` in `test_pdf_strikes.py`. `test_number_in_the_struck_last_line_is_read[60]` is expected to fail.

## Struck lines of an ordinary PDF redline were read

- **Found by:** an independent model that tested the member's tools.
- **Symptom:** In LibreOffice's PDF exports of random redlines, 753 of 4,787 struck words were read, mostly whole justified lines.
  So was a line whose strike ended at a superscript or an indent, or that had small capitals, often without a report. 0.4.0 has it too.
- **Cause:** A rule was judged by the character nearest to each of its ends. That can be a generated space without a height, a
  superscript, or nothing. Heights were those of PDFium's loose box, which in LibreOffice's files is hardly higher than the glyph.
- **Fix:** The parts of a rule are joined, and each glyph that it spans is tested against its own baseline and font size. A rule that
  extends beyond the text and its spaces is a strike if an annotation draws it. Otherwise it must be drawn after the text, be
  unclipped, not join two upright lines, and either end at the text or be at most twice as long.
- **Result:** None of the 4,787 words is read, and no other word of those files is lost.
- **Test:** `test_pdf_strikes.py`

### Public files

Both versions read 2,269 PDF files: 726 agreements of `applicaai/kleister-nda`, and the files of pdf.js (1,138), the Open Preservation
Foundation (292), pdfplumber (85) and doctor (28). One more has no result from the old version, and is not counted. The files were used
during the work, so they are not held out. The same 75 are refused, and no agreement changes. The text of 25 files changes (model-labelled).

| Change | Files |
| --- | --- |
| Only regain text, mostly of formulas and charts. In 11 of them the strike rule now removes nothing. | 14 |
| Lose text that a line or bar visibly strikes. One redline loses 1,231 more characters. | 4 |
| Lose 1 to 14 other characters of a map or chart. All lost some before, and two also regain some. | 6 |
| Sheet music loses 33 symbols on staff and ledger lines, and lost none before | 1 |

### Failed

- Accepting a rule up to 0.6 of the font size above the baseline removed names under the signature rules of 3 agreements. The limit is 0.5.
- A large operator hangs from its baseline, so a fraction bar "crossed" it and removed its subscripts. One crossed glyph must rise above its baseline.
- Requiring a rule to be as wide as its glyph kept a struck "s" of a real redline.
- Counting a rule as drawn after the text once it follows the first glyph let grid lines remove the labels of charts.
- Removing every glyph near the line of the crossed ones let the border of a low text box remove the text above it.

### Costs and limits

- Reading 100 agreements took 6.4 to 8.4 CPU seconds instead of 5.3 to 6.5, in four alternating runs on a busy machine, before the test for borders was added.
- A rule of the page that extends beyond both ends of its text, and is over twice as long, counts as a table border. So does a
  rule that precedes its text and extends beyond it. The text is read without a report. The first is [partly fixed](bugs-documents.md#a-strike-that-extends-far-beyond-both-ends-of-its-pdf-text-counted-as-a-border-partly-fixed).
- Chromium draws the strike of a much larger word inside a struck span along the top of that word. It looks like a signature rule, and the word is read.

## The visible words of a PDF redline were reordered

- **Found by:** an independent model that tested the changes to strikes.
- **Symptom:** With strikes on adjacent lines, a paragraph was read as two columns: 11 of 200 paragraphs from LibreOffice, and 16 of 200 from Chromium.
  With longer and more frequent deletions, 49 and 55. A number that remained alone in the middle of a struck line was removed as a page number.
- **Cause:** Hidden characters were blanked before a line was split at its gaps. Their width looked like a gutter, or like the space around a page number.
- **Fix:** The line is also split with its hidden characters. The visible parts of each such fragment are joined, and get its width.
  A number in a fragment that is much wider than its text is no page number.
- **Result:** None of those paragraphs is reordered. None of 726 public agreements changes. Of 1,208 test files of pdf.js and Tika, none loses or gains a word,
  and seven change their order or line breaks: three have interrupted lines joined, one has a row of symbols joined, and three move one or two short lines,
  such as the label of a diagram. One of these moves is for the worse: two labels now precede a list with partly hidden lines, instead of following it.
- **Test:** `test_strikes_on_adjacent_lines_keep_the_word_order` and `test_number_in_a_struck_line_is_no_page_number` in `test_pdf_strikes.py`

### Rejected

- Never splitting at a gap that contains hidden characters would join two real columns if a strike touches their gutter.

### Costs and limits

- A page with hidden text is split twice.
- With a character spacing of 2 points, PDFium separates the letters, and the space between two runs can count as a gutter. That has [its own fix](bugs-documents.md#pdf-text-with-expanded-character-spacing-was-split-into-letters-and-reordered).

## An X that selects an option removed a letter of it (partly fixed)

- **Found by:** an independent model that checked the PDF fixes. It was caused by the [fix for decorative strikes](bugs-documents.md#pdf-text-under-a-decorative-strike-was-read).
- **Symptom:** "M F" with an X over the M was read as "F", with a report.
- **Cause:** Any X over a letter of the same font counted as its strike.
- **Fix:** A single X strikes only a glyph with the same origin, as LibreOffice draws it. Otherwise both are read.
- **Failed:** Also accepting the same center still removed the letter in three of the finder's four options.
- **Test:** `test_x_that_selects_an_option_removes_no_letter` in `test_pdf_overprints.py`
- **Open:** An X with exactly that origin has the operators of a strike. `test_x_at_the_origin_of_an_option_removes_no_letter` is expected to fail.

## A blurred shadow of decorated text made its PDF page count as a scan

- **Found by:** the model that fixed [shadowed text](bugs-documents.md#text-with-a-blurred-shadow-was-left-out-of-a-pdf-from-chromium).
- **Symptom:** A page of up to 400 characters was left out as scanned if struck or underlined text on it had a blurred shadow.
- **Cause:** Chromium draws that shadow as an image of the page's size, of which 0.13% was painted in the test.
- **Fix:** On such a page, a deflated image does not count if it is transparent except within 24 points of the next text object's line.
- **Cost:** Each deflated image that precedes text on such a page is rendered once more, at 72 dpi. The time was not measured.
- **Tests:** `test_hidden_text_with_a_blurred_shadow_is_skipped` and `test_underlined_text_with_a_blurred_shadow_is_read`. `test_transparent_image_of_text_before_a_stamp_is_a_scan` is the control.

## Text with a blurred shadow was left out of a PDF from Chromium

- **Found by:** the model that fixed decorative strikes, in a control that also fails without that fix.
- **Symptom:** Text with `text-shadow: 1px 1px 2px gray` was left out and reported as redacted.
- **Cause:** Chromium writes a transparent copy before the text, at almost the same position. PDFium drops the painted text as a duplicate.
- **Fix:** A transparent text object that precedes an overlapping painted one of the same size is deactivated and moved off the page before the text is loaded.
  The painted one is tested for visibility and strikes as usual.
- **Result:** Five generated files with shadows lose no character, instead of 1,091.
- **Test:** The case with `text-shadow` of `test_other_decorations_remove_nothing`, and `test_hidden_text_with_a_blurred_shadow_is_skipped`, in `test_pdf_decorations.py`
- **[Fixed later](bugs-documents.md#a-blurred-shadow-of-decorated-text-made-its-pdf-page-count-as-a-scan):** If the shadowed text was also struck, the whole page was left out and reported as scanned, as it was before this fix.

## Open: a flat signature or a short rule across a typed name removes it

- **Found by:** an independent model that checked the PDF fixes. It was caused by the fixes for [decorative](bugs-documents.md#pdf-text-under-a-decorative-strike-was-read) and [long](bugs-documents.md#a-strike-that-extends-far-beyond-both-ends-of-its-pdf-text-counted-as-a-border-partly-fixed) strikes.
- **Symptom:** The name is left out and reported as redacted.
- **Cause:** A signature that is lower than the font size and ends with the name is a wave. A line of under 300 points that is drawn after the name and crosses it is a long strike.
- **Test:** `test_name_under_a_signature_or_its_line_is_read` in `test_pdf_decorations.py` is expected to fail.

### Failed

Each condition was implemented, measured on 300 generated names under such a mark and 300 under a similar strike, and undone.

| The mark is no strike if | Result for the names | Struck names that are newly read |
| --- | --- | --- |
| A wave's first peak exceeds the others by 0.1 of the font size, as a capital does | 271 are read | 61 under a pen's zigzag |
| The same, by 0.225 | 134 are read | 11 |
| A line extends beyond both ends and is under 0.25 of the font size above the baseline | 165 are read | 54 under a long line |
| The same, under 0.2 | 102 are read | 0 |
| Later dashes extend beyond the text by the font size | 713 characters are lost instead of 2,618, but the dashes are read too | 73 under dashes |
| The same, by twice the font size | 1,326 characters are lost | 0 |

The two zeros only reflect the generator, which drew no lower or longer strike. Such a strike has the operators of the names that are read,
so its text would be read without a report. That is worse than a reported omission.

## The test of each glyph for a PDF strike had regressions

- **Found by:** an independent model that tested [that change](bugs-documents.md#struck-lines-of-an-ordinary-pdf-redline-were-read).
- **Test:** `test_pdf_strikes.py`

| Symptom | Cause | Fix |
| --- | --- | --- |
| A period, comma or "I" between two strikes was lost | All parts with a gap of up to 3 points were joined | Only dashes of up to 4 points may have that gap, and other parts 0.5 |
| Capitals under a line annotation were read | The limit of 0.5 of the font size, which is for signature rules | The limit for annotations is 0.6 |
| A name on a form rule was lost under a watermark | The watermark's box counted as text of the line | Boxes of three times the font size are ignored |
| A line with "(" under a signature rule or double underline was lost | A tall glyph raised its font size | Only a glyph above 1.2 times the stated size does |
| A subscript at the start of an underline was lost | Only the preceding glyph was examined | The following one is too |
| A strike under a curved clipping path was ignored | Such a path counted as clipping the rule | Not if the text has the same path |

- **Result:** None of 4,787 struck words of random redlines is read, and no other word is lost. Of 2,270 public PDF files, three
  change: a chart regains a label, sheet music regains two symbols, and a map loses two characters. No agreement changes.
- **Limit:** An underline under a subscript alone has the position of a strike, and removes it. An expected-to-fail test shows it.
  Its rule is 0.3 of the subscript's size above the subscript's baseline, so a struck subscript has the same operators, and no reader can tell them apart.

## A short centered cell of a struck table row was read

- **Found by:** an independent model that tested [the change that caused it](bugs-documents.md#the-test-of-each-glyph-for-a-pdf-strike-had-regressions).
- **Symptom:** In a PDF from Chromium with one rule per cell, the other cells were left out, but "Acme" was read.
- **Cause:** To keep a period between two strikes, parts were joined only across 0.5 points. The cell spacing is 1.5, and the cell's own rule looked like a border.
- **Fix:** Two parts that are longer than a dash are joined across up to 3 points, unless a glyph has its center in the gap and is within 6 points of their height.
- **Result:** None of 1,934 public PDF files loses or gains a word.
- **Test:** `test_strike_of_a_table_row_continues_across_the_cell_spacing` in `test_pdf_strikes.py`

## Equally spaced cells of a PDF table were joined (partly fixed)

- **Found by:** an independent model that checked the PDF fixes. It was caused by the [fix for character spacing](bugs-documents.md#pdf-text-with-expanded-character-spacing-was-split-into-letters-and-reordered).
- **Symptom:** "Rate 5678" without a report, and "YNNY" with one.
- **Cause:** Two equal gaps between letters confirmed a spacing for the whole page.
- **Fix:** A single word needs four equal gaps. Digits also need spaced letters of their font size. All of the finder's tables now keep their cells.
- **Test:** `test_letters_in_narrow_table_cells_stay_separate` and `test_digits_in_table_cells_with_the_spacing_of_a_heading_stay_separate` in `test_pdf_spacing.py`
- **Cost:** A single expanded word of three or four letters stays split, with a report.
- **Open:** Five equally spaced letters, and digits with the size and spacing of a heading, are still joined. They have the operators of an expanded word or year,
  so a higher limit would split headings such as "LEASE". Both cases have a test that is expected to fail.

## PDF text under a thick gradient strike was read (partly fixed)

- **Found by:** the model that wrote the [fix for highlights](bugs-documents.md#a-gradient-highlight-or-a-hatching-removed-its-pdf-text), which caused it.
- **Symptom:** The struck text was read without a report.
- **Cause:** Only the height distinguished a strike from a highlight, with a limit of 0.25 of the font size.
- **Fix:** A higher band of uniform color is a strike if its bottom edge is at least 0.05 of the font size above the baseline, and its luma differs from the
  background's by over 128 and by more than from the text's. The page is rendered without text for this, so that a dark page and a translucent band are measured as displayed.
- **Test:** `test_text_under_a_thick_gradient_strike_is_skipped` and `test_contrast_and_elevation_distinguish_a_strike_from_a_highlight` in `test_pdf_decorations.py`

### Result

- Of 600 pages that Chromium printed with such strikes, 391 are read exactly instead of 22, and 3,306 struck characters are read instead of 13,012.
- None of 2,465 pages with highlights and shadings loses more text.
- None of 1,934 public PDF files and 550 public word-processor files changes.

### Failed

Without the limit of 128, 17 of 330 highlighted pages lost text, such as gray text on a lime or pink band.

### Costs and limits

- Text is still read under a band that reaches the baseline, has less contrast, such as red on black, or is 0.45 of the font size high. Highlights have those properties.
  It is also read under some translucent red bands, in whose rendering no ink is measured. That cause is unknown.
- Each band is rendered a second time, so the time that `MAXIMUM_OBJECT_VISIT_COUNT` allows can double.

## Small PDF text under a very thick wavy strike was read

- **Found by:** the model that wrote the [fix for thick gradient strikes](bugs-documents.md#pdf-text-under-a-thick-gradient-strike-was-read-partly-fixed), in generated pages. The bug precedes that fix.
- **Symptom:** Whole words of 10 px under a wave of 3 px are read without a report.
- **Cause:** The thickness is measured vertically, so the slopes of the wave reach the limit of 0.45 of the font size.
- **Fix:** A wave's thickness is measured at its crests.
- **Measured:** No public file changed through it. Five generated pages no longer have a struck `i` or comma read.
- **Test:** `test_small_text_under_a_thick_wave_is_skipped` in `test_pdf_decorations.py`.

## Struck, cropped and covered PDF text was read

- **Found by:** an independent model that tested the document readers.
- **Symptom:** Text was read under strikes on rotated pages, thick, joined or drawn by pen, beyond the crop box, and under a large
  pasted image.
- **Cause:** Strikes were found by the unrotated box of a whole path, a line was kept if any of it was on the page, and all text
  before a large image counted as OCR.
- **Fix:** Each part of a path, image and annotation stroke is tested in the text's direction. Each glyph must be on the page.
  Drawn text is OCR only if the image covers 95% of it and has 1.3 times as much ink on its lines as between them.
- **Failed:** Testing every part of a path took the crossbar of an outlined "e" for a strike, so short curved parts are skipped.
- **Cost:** With 30 agreements under their own blurred scan, each kept at least 99% of its text. Under another agreement's scan,
  24 kept nothing and 6 kept 30% to 70%, where the lines coincide. That stays open.
- **Test:** `test_pdf_omissions.py`

## A dotted or dashed strike removed the first letter of the next word (partly fixed)

- **Found by:** an independent model that [checked the corrections of the readers](bugs-documents.md#the-fixes-for-struck-text-can-remove-text-beside-it-open).
- **Symptom:** "is due" directly after the strike was read as "s due", with a report.
- **Cause:** Struck text can end anywhere in the gap after the last dash, so a glyph in that gap counted as struck.
- **Fix:** That glyph is read if the strike is drawn after the struck text and before the glyph, as Chromium draws it,
  and the glyph's word continues unstruck in the same text object.
- **Test:** `test_word_is_read_if_an_earlier_dash_overlaps_its_start` in `test_pdf_strikes.py`

### Result

- 1,250 redline pages that Chromium printed lose 75 of 190,735 unstruck characters instead of 169.
- None of them, and none of 9,000 generated pages with dashes, has more struck characters read or more text lost.
- None of 1,934 public PDF files and 550 public word-processor files changes.

### Failed

- Ignoring the drawing order passes `test_word_is_read_if_a_dash_overlaps_its_start`, but read 42 more struck letters on 3,000 pages whose strikes can end inside a word.
  `test_struck_first_letter_in_the_gap_after_the_last_dash_is_skipped` shows that case.
- Without the condition of the same text object, 1 of 1,000 pages from Chromium had one more struck letter read.

### Limits

The letter is still left out if the strike is drawn after it or before all the text, if a dash or wave covers its center, or if it is overprinted with `X`.
A strike of that letter can have the same operators, so `test_word_is_read_if_a_dash_overlaps_its_start` is still expected to fail.

## PDF words were joined if their gaps equaled the spacing of a heading

- **Found by:** an independent model that checked the PDF fixes. It was caused by the [fix for character spacing](bugs-documents.md#pdf-text-with-expanded-character-spacing-was-split-into-letters-and-reordered).
- **Symptom:** "Datedasof1May2024" and "aUS citizen", without a report.
- **Cause:** The width that is most frequent on the page counted as the spacing, and any word of the page confirmed it.
- **Fix:** The spacing exceeds the narrowest nearby gap by less than a space. Letters are not joined if the gaps before and after them equal their spacing.
- **Test:** `test_words_whose_gaps_equal_the_spacing_of_a_heading_stay_separate` and `test_words_of_one_letter_with_the_spacing_of_a_heading_stay_separate` in `test_pdf_spacing.py`

## `--print-text` read its own output until the disk was full

**How it showed.** `--data . --print-text > review.jsonl` did not end.

**Cause.** JSON Lines files are streamed, and each record was appended to the file being read.

**Fix.** A review skips a JSON Lines file that is its standard output, or that grows while it is read, as with `tee`. The report says to delete it.

**Test.** `test_review_below_the_data_path_does_not_read_itself`.

## A numbered RTF paragraph inherited the shading and frame of the preceding one

- **Found by:** an independent model that tested the [bookmarks around labels](bugs-documents.md#omitting-an-rtf-paragraph-number-removed-the-preceding-paragraph).
- **Symptom:** White text was read after a paragraph with dark shading. A clause after a frame was reordered, or lost if the frame had a fixed height. 86a0f95 did neither.
- **Cause:** The bookmark was outside the label's group and before the paragraph's `\pard`, where the preceding paragraph's properties are in effect. LibreOffice applied them.
- **Fix:** The bookmark is inside the group, after the control words that reset the properties.
- **Test:** `test_numbered_paragraph_inherits_no_properties_of_the_preceding_one`

## An RTF paragraph lost its number before deleted text and a page break

- **Found by:** an independent model that checked the corrections of the readers.
- **Symptom:** A numbered paragraph `{\deleted secret}\page Rent` was read without its number, with a report. Struck text and `\column` had the same effect.
- **Cause:** LibreOffice splits the paragraph at the break. Its output equals that for a deleted paragraph before a page break, whose number must be omitted.
- **Fix:** The name of the label's bookmark records that its paragraph has a break and ends with a `\par` that is not deleted. The label is then read if the part after the break has visible text.
- **Failed:** The first version read the number of a deleted paragraph in 48 of 1,468 generated files, because LibreOffice anchors a following frame in the empty part after the break.
  Only the first line of that part counts now.
- **Measured:** None of 550 public word-processor files changed, of which 44 are RTF. Of 1,660 generated RTF files, 41 regained their number, and nothing else changed.
- **Limits:** 12 of those files still lose the number, with a report. Their paragraph has two breaks in sequence, or ends with a deleted mark or `\sect`.
- **Tests:** The last three of `test_rtf_labels.py`. The last shows the limits and is expected to fail.

## Omitting an RTF paragraph number removed the preceding paragraph

- **Found by:** an independent model that tested the [omission of struck numbers](bugs-documents.md#the-number-of-a-struck-rtf-paragraph-was-read).
- **Symptom:** A visible paragraph was lost if its mark and the following numbered paragraph were tracked deletions. The number of a paragraph that was deleted with its mark was still read.
  A file with 30,000 numbered paragraphs took 251 s instead of 11 s on a shared machine, and the timeout is 300 s.
- **Cause:** All text before a paragraph's first bookmark counted as its label. A bookmark in a deleted group lost its name. LibreOffice's time grows at least quadratically with the number of bookmarks.
- **Fix:** A bookmark encloses each of the first 5,000 labels and keeps its name. Each label of a joined paragraph is decided separately.
- **Limit:** After those 5,000, the number of a struck paragraph is read, as in 86a0f95.
- **Tests:** `test_rtf_labels.py`. Its last test shows the limit and is expected to fail.

## The number of a struck RTF paragraph was read

- **Found by:** an independent model that tested the changes to strikes. 0.4.0 also reads it.
- **Symptom:** The text of a struck, hidden or deleted numbered paragraph was left out, but its "2." remained as a line.
- **Cause:** `rtf.py` turns the stored label into text, so that it is not counted again. LibreOffice saves that label without strike formatting, although it displays the number as struck.
- **Fix:** A bookmark marks the end of each label, and survives the conversion. The label is left out and reported if all text after it is. The number of an empty paragraph and a typed number stay.
- **The same mistake elsewhere:** An automatic number before visible text was read although its paragraph mark or list level struck it, or its level hid it. It is now left out and reported.
- **Result:** None of the 550 test files of Apache POI and Tika changes, of which 44 are RTF. Two of the 339 `.docx` files of `nationalarchives/tna-judgments-parser` lose three bullets, whose paragraph marks are struck.
- **Tests:** `test_number_of_a_struck_rtf_paragraph_is_skipped` and the two tests after it in `test_word_strikes.py`.

## The analysis of scripts revealed hidden text and lost displayed text

**Found by** an independent model that checked the readers' fixes.

| Script | Result | Cause |
| --- | --- | --- |
| `if (isStaff) sheet.remove()` | The text that the sheet hides was read, unlike in 0.4.0. | The `style` element was left out like any suspect. |
| `note.hide(); if (isStaff) note.show()` | The note was read. | Any showing branch cancelled the hiding. |
| `$('.tab').hide(); $('.tab')[0].style.display = 'block'` | All tabs were read. | The index was ignored. |
| `$('.tab').hide(); $('#terms').show()`, `hide().fadeIn()`, `classList.remove('hidden')` | Displayed text was lost, unlike in 0.4.0. | Effects were compared by the text of their selectors. |

**Fix.** The effects are applied in order to each element. A showing branch cancels only a hiding branch. Style sheets are never suspects.

**Cost.** Of 232 public pages, two keep more text and none less. Against 0.4.0, 25 of Readability's 130 saved pages lost words before this fix, mostly menus,
dialogs and advertisements with a class such as `hidden` (model-labelled; their remote sheets were not available). None of 100 judgments and terms of service changed.

**Test.** `test_html_styles.py`.

## Text that a script or a remote style sheet hides was read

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

## Text was read although a script had not undone its hiding

**Found by** an independent model that checked the [order of effects](bugs-documents.md#the-analysis-of-scripts-revealed-hidden-text-and-lost-displayed-text) before its release, by comparing `--print-text` with Chromium on 16 pages.

| Script | Result | Cause |
| --- | --- | --- |
| `$('#note').remove(); $('p').show()` | The note was read. | Any showing effect undid any hiding one. |
| `$(() => note.hide()); note.show()`, `onload`, `type="module"` | The note was read, or lost with the calls exchanged. | Effects were applied in the order of the source. |
| `if (!isStaff) return; note.show()` | The note was read. | The statement after a `return` counted as unconditional. |
| `type="text/plain"`, `nomodule`, a script in `template` | It hid or showed text. | Every `script` element counted as run. |

**Fix.** An effect undoes only those of its own mechanism. Callbacks and modules follow the classic scripts, a showing effect after a `return` is conditional, and
scripts that do not run are ignored. All 16 pages now agree with Chromium.

**Second check.** Another independent model compared 22 more pages with Chromium. The fix had lost the displayed tab of `if (!tabs) return; tabs.hide(); first.show()`, and read
what a module with `nomodule` hides. Hidden text was also still read after a `throw`, after the removal of another class, through a script in `noscript`, and when
callbacks ran in another order than that of the source. Now a showing effect undoes a hiding that follows the same guards, each class is a mechanism, and the order is
classic scripts, modules, ready callbacks, load callbacks and timers.

**Third check.** Another independent model compared 19 more pages with Chromium. Ignoring the scripts in `noscript` was a new leak: after `<noscript><p>…</noscript>`,
a parser without scripting keeps the element open, so it contains scripts that do run. Now `noscript`, an unusual script type, a loop, `break` and `continue` are guards too:
a hiding there counts, and a showing undoes only a hiding with the same guards. A loop is no guard for its own elements. This changed the result for none of the public pages below.
As second reader it found the three existing tests as strict as before, because the second check only added cases to them.

**Cost.** Text is left out, with a report, if `display` overrides its hiding class or attribute, if a script empties and refills it, or if only its showing follows a guard,
even a `throw` that is caught.

**Limits.** An element is read if one branch hides it and another shows it. Leaving it out would lose every tab or language of `if (…) { a.show(); b.hide() } else { … }`.
The delays of timers, a function's second call, and whether an event has already fired are ignored.
`test_text_whose_hiding_depends_on_a_condition_or_the_call_order_is_skipped` is expected to fail.

### Public pages

`--print-text` read 330 pages: the 130 saved pages of Readability's tests, of which 93 have scripts, and 100 each of `nationalarchives/tna-judgments-parser` and
`sonu-gupta/tosdr-terms-of-service-corpus`, chosen by a hash, which have none. The reference is the displayed text nodes of Chromium with scripts and without a network.
Pages without a reference text are not counted. A page counts if it is refused or loses over 1% of the words.

| Pages | 0.4.0 | Before this fix | After it, and after the second check |
| --- | --- | --- | --- |
| 100 judgments and other legal texts, and 76 terms of service | 0 | 0 | 0 |
| 130 saved pages, against the article that Readability's tests expect | 8 | 8 | 8 |
| 127 saved pages, against the whole offline page | 18 | 29 | 29 |

This fix and the second check changed the text of no page. Both 0.4.0 and this fix refuse one page, on which Chromium exceeds its timeout.

The rise in the last row comes from the [rule for hiding classes](bugs-documents.md#text-that-a-script-or-a-remote-style-sheet-hides-was-read). 23 pages lose words that 0.4.0 read, and the rules for scripts account for one word.
The rest are menus, dialogs and labels for screen readers (model-labelled) with a class such as `hidden` or `sr-only`. The reference displays them because it lacks the
remote style sheets, which were not available to confirm that they hide them. The rule stays, because without it such text is read whether it is hidden or not.
The pages were later [examined one by one](bugs-documents.md#the-rule-for-hiding-classes-raised-the-number-of-pages-that-lose-text-partly-open).

**Tests.** `test_scripts_apply_as_a_browser_runs_them`, and cases of `test_text_that_a_script_hides_is_skipped_and_reported` and `test_only_the_tab_that_a_script_shows_is_read`.

## The fixes for struck text can remove text beside it (open)

**Found by** an independent model that checked the corrections of the readers.

**How it shows.** Dashes, dots or `X` characters that overlap the next word of a PDF remove its first letters, in 38 of 1,200 generated files.
An RTF paragraph loses its number if only deleted text lies between it and a page break. Both are reported.

**Cause.** An overlapped glyph counts as [struck](bugs-documents.md#pdf-text-under-a-decorative-strike-was-read), and the number seems to have no remaining text.

**Decision.** The PDF case is [partly fixed](bugs-documents.md#a-dotted-or-dashed-strike-removed-the-first-letter-of-the-next-word-partly-fixed). No other fix was attempted. Undoing either change would read deleted text again, which is worse.

**Tests.** `test_word_is_read_if_a_dash_overlaps_its_start` is expected to fail. The RTF number was [fixed later](bugs-documents.md#an-rtf-paragraph-lost-its-number-before-deleted-text-and-a-page-break).

## Text that only a table style strikes was read

- **Found by:** an independent model that tested the [comparison with the rendering](bugs-documents.md#a-strike-that-only-the-rendering-shows-was-read-if-its-text-was-also-struck-elsewhere).
- **Symptom:** A struck header row was read if the page header had its text. In a file that needs no rendering, it was always read, and so was a hidden one.
- **Cause:** The reader ignored the conditional formatting of table styles, `w:tblStylePr`.
- **Fix:** It resolves that for the first and last rows and columns, bands and corners. A nested table inherits only the background.
- **Failed:** At first a nested table inherited its cell's strike, which lost 19 visible cells in the comparison below.
- **Result:** In 60 random tables, LibreOffice strikes 282 cells. All were read; now none is, and no visible one is lost. None of 889 public files changes. Word was not available.
- **Tests:** `test_cells_that_a_table_style_strikes_or_hides_are_skipped` and the three tests after it. Two older tests of the rendering now disable this resolution, so that they still test the rendering.

## Other words under a scan counted as its OCR layer

- **Found by:** the model that fixed the PDF reader.
- **Symptom:** A scan was pasted over a whole page of text with the same line spacing, and the covered text was read.
- **Cause:** Only the positions of the lines were compared with the image.
- **Fix:** A line is left out and reported if the scan has no space before over a third of its words.
- **Failed:** Requiring the middle of each space to be blank lost half of a real OCR layer, which places only the start of a word exactly. Without a
  common offset for the page, three more real pages lost most of their text. A limit of half of the spaces missed text in a fixed-width font.
- **Cost:** The rule applies only to drawn text, and the public PDF files have almost none under a scan. It was therefore tried on 25 pages with invisible OCR layers from three
  files: one page would lose 4%, and one that the check of lines already rejects. On 26 agreements, an image that is displaced by 40 pixels removes 95% of the text, and one displaced by 2 none.
  An independent check put the text of 78 real pages under their image. 77 kept it. One, with a real OCR layer, lost 21% of its words, with a report.
- **Still open:** A word that is replaced by one of the same width, a line of under five words, and a line whose spaces coincide by chance, as 9 of 60 in a fixed-width font did. Only OCR
  could tell, and it could not distinguish a changed word from the errors of an OCR layer.
- **Test:** `test_pdf_omissions.py`

## White text was read over a table fill that is not rendered

- **Found by:** an independent model that tested the [resolution of table styles](bugs-documents.md#text-that-only-a-table-style-strikes-was-read).
- **Symptom:** White text was read without a report if the table's style had a fill in a `w:tblStylePr` of the type `wholeTable`. 86a0f95 left it out.
- **Cause:** The text was compared with that fill, which LibreOffice does not render. Word was not available.
- **Fix:** That type is ignored, as in 86a0f95.
- **Test:** `test_white_text_is_skipped_although_the_region_of_the_whole_table_has_a_fill`

## Text was read although a wider breakpoint hid it again

**Found by** an independent model that checked the corrections of the readers.

**How it showed.** The text of `hidden sm:contents lg:hidden` was read.

**Cause.** A showing class of any breakpoint cancelled the hiding one.

**Fix.** A hiding class cancels the classes of narrower screens.

**Test.** `test_class_of_the_widest_breakpoint_decides`.

## A Windows-1252 list of firms is refused if part of it reads as UTF-8

**Found by** an independent model that checked the fix for UTF-8 files with invalid bytes. A documented limit.

**How it shows.** `member invite --csv` refuses a Windows-1252 file with `Müller` and `Weiß–Koch`, which 0.4.0 read.

**Cause.** `ß–` is a valid UTF-8 sequence, so the file looks like UTF-8 with an invalid byte.

**Why it stays.** The bytes do not tell the two cases apart. A wrong guess stores garbled names, which cannot be changed. The refusal changes nothing, and saving as "CSV UTF-8" resolves it.

**Later** [the common cases were told apart](bug-windows-1252-list-refused.md).

**Second reader.** An independent model found that marking the refusal as an expected failure kept the check of its message.

## A tracked replacement in a footnote lost its new text

- **Found by:** an independent model that tested the changes to strikes.
- **Symptom:** In a `.docx` file with a floating shape or a row of fixed height, a note with a deleted "30" and an inserted "45" had neither. 0.4.0 lost only words that repeated the deleted ones.
- **Cause:** Changes were accepted only in the main part before rendering. LibreOffice drew the note's deletion as a strike, and "45" was matched to the hidden "3045".
- **Fix:** Changes are also accepted in footnotes, endnotes, headers and footers.
- **Result:** None of 550 word-processor files from the tests of Apache POI and Tika changes. Of these, 509 are readable and 66 are rendered.
- **Test:** `test_tracked_replacement_in_a_note_is_accepted` in `test_word_strikes.py`

## A strike that only the rendering shows was read if its text was also struck elsewhere

- **Found by:** an independent model that tested [the change that caused it](bugs-documents.md#a-rendered-word-file-lost-the-visible-words-beside-its-strikes).
- **Symptom:** A header row "secret" that a table style strikes was read if "secretary" was struck in a paragraph.
- **Cause:** A struck run of the rendering counted as already omitted if it was a substring of all omitted text, at any position and any number of times.
- **Fix:** The run remains hidden if the rendering strikes its text more often than the markup does, the markup's text has it more often than the rendering
  displays it, and the 16 characters on each side of it are not adjacent in the markup's text.
- **Result:** None of 550 public word-processor files changes, nor do the random redlines.
- **Test:** `test_strike_that_only_the_rendering_shows_is_skipped_if_its_text_is_also_struck_elsewhere` in `test_word_strikes.py`
- **Rejected:** Comparing only the numbers of struck occurrences. Page headers and repeated header rows are rendered many times, and their strikes would again become the counterparts of visible words.
- **Limit:** The run is still read if a page header or footer also displays its text, or if its context recurs without it. No further fix was attempted,
  because each of these conditions protects visible words. Table styles were later [resolved in the markup](bugs-documents.md#text-that-only-a-table-style-strikes-was-read).

## A rendered Word file lost the visible words beside its strikes

- **Found by:** an independent model that tested the change to PDF strikes.
- **Symptom:** With a floating shape anywhere in the file, a struck "30" before "45 days" also removed the "45". Random redlines lost
  134 of 9,185 visible words. It affected `.docx`, `.doc`, `.odt` and `.rtf`. 0.4.0 has a part of it.
- **Cause:** The rendering has the struck runs, and the text from the markup lacks them. A visible word was matched to a struck one,
  by its context alone ("45" and "3045") or in a tie, and was removed as hidden.
- **Fix:** Characters with strike formatting are removed from the rendered text before the match. LibreOffice translates the origin for
  such a rule, and draws shapes in page coordinates, so a drawn line still hides its text. A struck word that the reader of the markup
  did not omit, such as one of a table style's header row, remains hidden.
- **Result:** None of the 9,185 words is lost, and no struck one is read. Of 563 public word-processor files, one changes: it regains a visible word.
- **Test:** `test_word_strikes.py`

### Rejected

- Removing `w:strike` before rendering covers neither styles nor the formats that are rendered from the original file.
- Ignoring all strike formatting in the rendering would read the struck text that only the rendering shows.

### Costs and limits

- A rendered page with hidden text is searched for rules twice.
- If LibreOffice drew strikes in page coordinates, the visible words would be lost again, and the test would fail.
- Illegible runs, such as black text under a black highlight, can still remove a visible word in the same way. The rendering does not
  distinguish them from covered text, which must remain hidden. That was later [mostly fixed](bugs-documents.md#a-rendered-word-file-lost-the-visible-words-beside-illegible-text).

## A wrong encoding was silent

- **Found by:** an independent model that tested the document readers.
- **Symptom:** Pages that declare ISO-8859-2 or Big5, and UTF-8 with one stray byte, yielded other letters.
- **Cause:** The detector chose from a fixed list at any confidence.
- **Fix:** Bytes that are mostly valid UTF-8 are UTF-8, and otherwise a declaration is obeyed. A file is reported if an encoding
  outside the list fits better, and refused if it fits much better.
- **Cost:** None of CUAD's 510 contracts in Windows-1252, nor of 510 excerpts of 40 to 1,000 characters, was misread or reported.
- **Short files:** `Fee: 5 zł` in Windows-1250 was still read as Windows-1252 without a report. A file is now reported if another code page
  fits almost as well and gives a word other letters. Of the 188 contracts of CUAD with other than ASCII characters none is reported, and of
  187 excerpts 9 instead of 3; one more excerpt is refused, as before. No text changed.
- **Test:** `test_text_files.py`
