# An edited field of a conversation never reached the corpus

- **Found by** an independent model that tested the member.
- **Shown:** a name that was deleted from a template variable was still rendered, and nothing was discarded.
- **Cause:** copies are recognized without such fields, and the first copy's text was kept.
- **Fix:** the corpus records which file supplied the fields, replaces them when that file changes or goes, and includes them in the digests that decide a discard.
- **Test:** `test_outdated_field_of_a_conversation_is_erased_and_causes_a_discard`.
