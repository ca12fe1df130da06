# The rule for hiding classes raised the number of pages that lose text (partly open)

**Found by** the [measurement of public pages](bug-script-order-and-mechanism.md): 29 instead of 18 of Readability's 127 saved pages lost over 1% of the words that Chromium displays offline.

## Measurement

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

## Fixed

| Case | Before | Cause |
| --- | --- | --- |
| All sheets are for printing or from a font service | Visible text was lost. | Any remote sheet enabled the rule. |
| `sr-only md:not-sr-only`, `hidden lg:contents`, `hidden md:!block` | Visible text was lost. | These classes were unknown. |
| `hidden md:flex-row`, `hidden lg:grid-cols-2` | Hidden text was read. | A prefix counted as a value of `display`. |
| `html {display: none}` with a script that shows the page | The whole page was lost, also in 0.4.0. | Scripts undid only classes and other scripts. |

Only the last changes a saved page: engadget regains its 2,375 words.

## Rejected, not built

- Reading menus and labels for screen readers would lower the figure by reading hidden text.
- Trusting a definition in the page's own styles: a remote `!important` rule overrides it.
- Ignoring a font service beside a missing local sheet would gain google-sre-book-1, and read what that sheet hides. A page with only missing local sheets is still read as a browser displays it.

## Other losses, shared with 0.4.0

Several of the other 18 pages lose markup that a script writes as text, or text that their own styles clip or draw black on black. Chromium does not finish printing cnet, also without its styles; the cause was not found.
In ietf-1, the PDF reader removes lines as running headers and page numbers, although a web page has none. That was [fixed later](bug-html-running-lines-lost.md).

**Tests.** `test_hiding_class_applies_only_if_a_style_sheet_can_hide_it_on_a_desktop` and `test_hidden_page_is_read_if_a_script_shows_it_at_the_load`. The two tests after them are expected to fail.
