# Text was read although a script had not undone its hiding

**Found by** an independent model that checked the [order of effects](bug-script-effects-misjudged.md) before its release, by comparing `--print-text` with Chromium on 16 pages.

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

## Public pages

`--print-text` read 330 pages: the 130 saved pages of Readability's tests, of which 93 have scripts, and 100 each of `nationalarchives/tna-judgments-parser` and
`sonu-gupta/tosdr-terms-of-service-corpus`, chosen by a hash, which have none. The reference is the displayed text nodes of Chromium with scripts and without a network.
Pages without a reference text are not counted. A page counts if it is refused or loses over 1% of the words.

| Pages | 0.4.0 | Before this fix | After it, and after the second check |
| --- | --- | --- | --- |
| 100 judgments and other legal texts, and 76 terms of service | 0 | 0 | 0 |
| 130 saved pages, against the article that Readability's tests expect | 8 | 8 | 8 |
| 127 saved pages, against the whole offline page | 18 | 29 | 29 |

This fix and the second check changed the text of no page. Both 0.4.0 and this fix refuse one page, on which Chromium exceeds its timeout.

The rise in the last row comes from the [rule for hiding classes](bug-script-hidden-text-read.md). 23 pages lose words that 0.4.0 read, and the rules for scripts account for one word.
The rest are menus, dialogs and labels for screen readers (model-labelled) with a class such as `hidden` or `sr-only`. The reference displays them because it lacks the
remote style sheets, which were not available to confirm that they hide them. The rule stays, because without it such text is read whether it is hidden or not.
The pages were later [examined one by one](bug-hiding-class-loses-text.md).

**Tests.** `test_scripts_apply_as_a_browser_runs_them`, and cases of `test_text_that_a_script_hides_is_skipped_and_reported` and `test_only_the_tab_that_a_script_shows_is_read`.
