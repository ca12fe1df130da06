# Delayed refusals held the upload slots of all members

- **Found by** an independent model that tested the rounds' fixes.
- **Shown:** 132 of 270 members with invalid updates delayed an honest upload by 8 to 13 s.
- **Cause:** the limit on audit records slept while the upload had one of the store's 128 slots.
- **Fix:** the record is committed at once, and the member's next uploads wait before they take a slot.
- **Test:** `TestEveryRefusalIsCommittedBeforeItsResponse`.
