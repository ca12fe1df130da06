# Approving an archive approved the redlines in it

- **Found by** an independent model that tested the reading of contracts.
- **Shown:** `approve deals.zip` trained on struck text.
- **Cause:** a pattern selected all paths below it, and members continue their container's path.
- **Fix:** a member needs a pattern that does not select its container, `--reason` or `--key`. Rows also never get the key of a file that was replaced before it was hashed.
- **Test:** `test_approval_of_a_container_leaves_its_doubtful_member_quarantined`, `test_rows_never_get_the_approval_key_of_a_later_content`.
