# After the upgrade, a restored member must confirm a lifted pattern

- **Found by** an independent model that tested the agent's fixes.
- **Shown:** a member of 0.6.0 with a `lifted:` line that was restored before the new agent had run got no task until it added a `confirmed:` line.
- **Cause:** the tag of 0.6.0 does not say what was lifted, so it looks like that of a reinstated pattern.
- **Fix:** none; it fails closed, and the changelog has the step.
- **Test:** none.
