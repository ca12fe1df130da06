# `remove-aggregator` took a silent store for a complete one

- **Found by** an independent model that tested the stores, from the code.
- **Shown:** with one coordinator, a store that was down could be removed with the only copy of an update.
- **Cause:** the command added the missing payloads of the replica's other stores, and one that did not answer had 0.
- **Fix:** each of them must answer, or be abandoned. The refusal also says that the payloads of an ended run expire when it is replaced.
- **Test:** `TestStoreThatDoesNotAnswerConfirmsNoPayloadOfARemovedOne`.
