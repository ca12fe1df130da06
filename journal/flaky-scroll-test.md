# Why TestScrollingReachesEveryMember failed under load

**Problem.** The test presses End in the member table and waits for the last row. On two busy cores it sometimes timed out.

**A wrong guess** was a race in the page: a refresh that changes the table's height while it scrolls. A log of the browser's events refuted it.
In each failure the key arrived, and `scrollend` followed at offset 0 without any `scroll` event. Chromium had cancelled its own scroll animation,
which began a few milliseconds after the table got the focus. The page had nothing to react to.

**Decision.** The test browser runs with `--disable-smooth-scrolling`. The test's steps, timeout and assertions are unchanged.
With three browsers on two cores, 12 of 40 attempts did not scroll before, and 0 of 40 after.
