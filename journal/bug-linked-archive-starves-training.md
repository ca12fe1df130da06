# A large excluded share behind a link left no time for training

**Found by** an independent model that checked the corrections of the exclusions, and that wrote the fix. No release has this bug.

**How it showed.** With an excluded link to 100,000 files and rounds of 6 s, each check took 6 s. The trainer made 1 step per round instead of about 60.

**Cause.** The [check for new links](bug-unrelated-link-cancels-upload.md) compared every file below a covered link each time.

**Fix.** The regular files of a linked directory are compared once. A used file that enters it gets a new signature, which the other check detects.

**Cost.** Such a check still takes 0.8 s, and that trainer makes 42 steps. By reading, an excluded share that hangs [blocks each check](bug-hung-mount-blocks-checks.md), and so the training.

**Lead.** In one process, the monitor [missed a new link](bug-new-link-to-parent-is-not-noticed.md) `A/Lit` to `A` under the pattern `Lit/*.txt`.

**Test.** `test_files_of_an_excluded_linked_directory_are_compared_once`.
