# The analysis of scripts revealed hidden text and lost displayed text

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
