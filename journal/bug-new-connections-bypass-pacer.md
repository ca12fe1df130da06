# One member's new connections stopped all large transfers

- **Found by** an independent model that tested the servers.
- **Shown:** with `link_mbit = 10`, a member used a new connection for each response of 4,000 bytes. No version came for 51 s.
- **Cause:** each connection could write 8 KiB without waiting, so the [pacer's](pacing.md) debt had no bound. An abandoned large write kept its reservation too.
- **Fix:** a member's connections share an account: 32 KiB per turn without waiting, and one waiting write. Keys are hashed to 1,024 accounts.
  Writes before the client is identified never wait, because it may be a server, and count only up to a quarter of the rate. The longest round is now 1.4 s.
- **Limits:** [many keys](bug-many-members-starve-pacer.md) needed a third fix. Members that share an account share its turn. Aggregators have no account.
  Handshakes above their quarter can exceed `link_mbit`.
- **Test:** `TestNewConnectionsOfOneMemberDelayOthersOnlyBriefly`; `TestResponsesToMembersAndToNodesArePaced` covers the identification.
