# The upgrade discards the residual if a conversation has further fields

- **Found by** an independent model that tested a member.
- **Symptom:** the first start of 0.7.0 logs that contracts were changed, and discards the unsent training once.
- **Cause:** the digest of a conversation now [includes those fields](bug-chat-field-edit-keeps-old-text.md).
- **Kept:** the digests of 0.6.0 cannot show whether a field was withdrawn, so accepting them could send training on it.
- **Test:** `test_upgrade_from_0_6_0_keeps_the_training_on_an_unchanged_conversation`, which is expected to fail.
