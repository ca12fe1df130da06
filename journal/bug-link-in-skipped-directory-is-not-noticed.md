# A new link in an excluded `.private` or `Trash` withdrew nothing

**Found by** an independent model that checked the fixes of exclusions.

**How it showed.** After `ln -s ../Acme .private/Acme`, a running trainer kept sending updates with `Acme` in its corpus.

**Cause.** Without the exclusions, the check for links skipped such directories.

**Fix.** That for [unrelated links](bug-unrelated-link-cancels-upload.md).

**Test.** `test_new_link_withdraws_its_target_by_each_route`.
