# Accomplices that had left the run confirmed an opposition

An independent model that tested the two sets of members found it. Nine of 20 flipped while 7 were away, and two of the nine then withdrew for good. All 4 honest senders were limited.

**Cause.** Comparisons with former members still counted as opposed, but the total had fallen to 18.

**Fix.** Screening gets the list of the current senders, and counts only those.

**Test.** `TestNoMinorityGetsAnHonestMemberLimitedWhoeverLeaves`.
