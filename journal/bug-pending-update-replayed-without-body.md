# A pending update could be repeated without its body

- **Found by** an independent model that tested the servers.
- **Shown:** a member repeated only the header and digest of its pending update. The servers wrote 519 bytes per byte that it sent.
- **Cause:** a pending update leaves the round open for its member, so the store read its own file, validated it and copied it again.
- **Fix:** the first admission step recognizes the pending digest, and the store skips to the decision, without a turn. The ratio is now 1.
  That step has no confirmations, so it cannot save an update that has ceased to be pending. It waits there because the first step outlives its client.
- **Limits:** once the round has closed, a repetition of an unsaved update is still validated from the store's file, without copies.
- **Test:** `TestARepeatedPendingUpdateAwaitsItsDecisionWithoutValidation`.
