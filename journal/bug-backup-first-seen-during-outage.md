# A used file was excluded if its backup was first seen during an outage

**Found by** the developer of the fix for [outages](bug-outage-excludes-originals.md), as its limit.

**How it showed.** A used contract was backed up into an excluded directory, and the next scan ran while its share was unmounted. Every later scan left it out as a copy.

**Cause.** An original was recorded only by a scan that saw it beside its backup.

**Fix.** Each scan with exclusions and without an error stores a hash of the identity, size and modification time of each file that it selects. No trait makes that version a copy.
The walk that records a new pattern stores none, because it knows no other pattern.

**Cost.** 8 bytes per file version, up to 32 MB, in version 2 of `covered-files.sqlite`. With the other changes of that version, listing 15,000 files and their backup took
3.7 to 5.0 s of CPU instead of 3.5 to 4.0 s (three alternating runs on a shared machine).

**Limit.** An original that is new, edited or exported again since the last scan is still excluded. Of 400 seeded histories with frequent outages, exports and backups,
166 lost a contract instead of 195, and 31 stopped instead of 35. All but one of those had an outage. Sparing each file that is older than the covered one was rejected without an attempt:
it compares the clocks of two shares, and its error is a disclosure.

**Tests.** `test_original_is_read_if_its_backup_is_first_seen_during_an_outage` and the four tests after it, of which the first is expected to fail.
