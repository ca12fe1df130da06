# Which payloads a store keeps

Stores deleted by round number and file header. That [lost a saved update](bug-read-error-deletes-saved-update.md), and let [empty rounds](bug-empty-rounds-fill-disks.md)
and [abandoned uploads](bug-abandoned-uploads-fill-disks.md) fill the disks.

`placement.References` now decides by digest. A file stays if a published round lists it, its round is unpublished or leased, or the store cannot tell.
A published round never gains a payload, so a late or repeated assignment can only keep too much.

| Option | Why not |
| --- | --- |
| Keep only what is assigned to this store | A draining or returning store may have the only copy of a payload that is now assigned elsewhere |
| List all digests in every assignment | 67 bytes per retained payload and store, twice a second. Each round is now listed once per store process and revision |
| Keep only a member's newest upload | The command with the confirmation of the earlier one may still be committed |
| Take one upload per member and round | An honest member sends another after an exclusion or the loss of its disk. Three bound the disk just as well |
| Drop the ranges from the assignment | Aggregators are upgraded last, and one of 0.6.0 would then delete every file from before its start |
| Delete the files of unknown runs | A sole coordinator that starts without its disk would erase the saved updates. Such files are bounded by the earlier cluster's retention |

**Costs.** A store hashes its assigned files after each start, and `cluster wait` waits for that. A member's fourth different update for one round can get `unavailable`, and later `stale`.

The seeded test in `internal/store/schedule_test.go` fails without any one of four rules: unreadable files, listings, the limit, and leases.
