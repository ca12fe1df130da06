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

**Cost.** Text is left out, with a report, if `display` overrides its hiding class or attribute, or if it is shown after a guard such as `if (!tabs) return`. This was not
measured on public pages. Callbacks keep the order of the source among themselves.

**Tests.** `test_scripts_apply_as_a_browser_runs_them`, and cases of `test_text_that_a_script_hides_is_skipped_and_reported`.
