# An export of forms with one size excluded ordinary contracts

**Found by** an independent model that checked the corrections of the exclusions, and that wrote the fix. No release has this bug.

**How it showed.** After two more exports, as few as 547 of 595 contracts were read.

**Cause.** All files of one clock tick had the size and time of an edited excluded file, so none counted as the unrelated file that makes this trait ambiguous.

**Fix.** An unrelated file with that size in the same or an adjacent second also does.

**Cost.** A renamed copy of such an edit is read.

**Failed attempt.** At first a second copy under the covered file's own name counted as unrelated, so that the renamed one was read. Another independent model found and fixed that.
A third one showed that this excluded new forms that share their name with originals. With its patch, only a file whose name identifies a copy is not unrelated.

**Tests.** `test_exported_form_with_the_size_and_time_of_a_covered_one_is_read`, its variant with one name, and `test_copy_with_the_same_name_does_not_reveal_a_renamed_copy`.
