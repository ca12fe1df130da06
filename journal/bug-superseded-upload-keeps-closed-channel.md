# A superseded upload could keep waiting with a closed channel

- **Found by** an independent model that read the servers' fixes. 3,000 concurrent uploads did not show it.
- **Cause:** if an upload was superseded just as the member's slot became free, its `select` could choose the release. It then took the slot from the newer upload, or registered its closed channel, which the next upload would close again.
- **Fix:** it checks for a newer upload after either event.
- **Test:** `TestSupersededUploadDoesNotTakeASlotThatIsReleasedAtOnce`.
