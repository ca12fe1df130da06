# `member revoke` with a name that is not UTF-8 took effect and exited with 4

**Found by** an independent model that tested the operator's commands.

**How it showed.** With a name in Latin-1, `member revoke` revoked the member and then reported that no member has that name.

**Cause.** JSON encodes each invalid byte as U+FFFD. The cluster stored and matched that name, and the command searched the status for the original bytes.
Names that differ only in such a byte also selected the same member, so the same replacement in the command would not have been a fix.

**Fix.** `member invite`, `revoke`, `suspend`, `reinstate` and `set-weight` refuse such a name with exit code 2 before they send anything.
A member that is already stored with U+FFFD is selected by the name that `member list` prints.

**Test.** `test_name_that_is_not_utf8_changes_no_member`.
