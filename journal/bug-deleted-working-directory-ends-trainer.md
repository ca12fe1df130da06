# A trainer with an exclusion exited when its working directory was deleted

**Found by** an independent model that checked the corrections of the exclusions, and that wrote the fix. No release has this bug.

**How it showed.** It exited with `No such file or directory`, although all its paths were absolute.

**Cause.** Each check for links resolved the patterns against the working directory.

**Fix.** Without a working directory, a pattern has only its other spellings, which include those that its first match stored.

**Test.** `test_check_does_not_need_the_working_directory`.
