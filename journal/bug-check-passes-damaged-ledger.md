# `member check` passed a damaged privacy ledger

**Found by** an independent model that tested the member's programs.

**How it showed.** With one digit of the ledger changed, every check was `ok`, and the trainer exited with "its checksum is wrong". No privacy was lost.

**Cause.** Only the trainer verified the checksum.

**Fix.** The check verifies it too. The checksum covers Python's JSON formatting, so Go sorts the keys and formats each value as Python does. The agent is unchanged.

**Test.** `test_check_verifies_the_checksum_of_the_privacy_ledger`.
The fixture `writePrivacyLedger` wrote no checksum, which the check now refuses as the trainer does. It writes one now.
