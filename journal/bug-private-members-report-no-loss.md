# Members with their own privacy budget hid damage

**Found by** an independent model that tested learning, from the known issues.

**How it showed.** Two of three members passed `--epsilon` in an ordinary run, and a damaged last version was delivered.

**Cause.** They counted in the denominator, but reported nothing.

**Fix.** They report the loss on public text, marked `is_public`, which has the [wider tolerance](result-votes.md) of a private run.

**Test.** `test_member_with_its_own_epsilon_reports_only_the_public_loss`.
