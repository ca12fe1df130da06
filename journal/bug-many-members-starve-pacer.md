# Many members together held a paced server's transfers back

- **Found by** calculation, after [one member's bound](bug-new-connections-bypass-pacer.md).
- **Shown:** the pacer's debt was bounded per member, so a write to another server waited behind up to 48 KiB for each of them.
- **Fix:** all members together write 100 ms of the link per turn without waiting, and as much holds a turn. The others queue in front of the pacer, so the total rate is unchanged.
  At 1 Gbit/s that is 690 writes, more than one coordinator has in the measured layouts.
- **Rejected:** letting servers overtake the reserved turns would exceed `link_mbit` for as long as the debt lasts.
- **Cost:** while members' small writes exceed that budget, their heartbeats wait for a turn too.
- **Test:** `TestManyMembersTogetherDelayAServerOnlyBriefly`.
