# Seven members kept switching servers during the final download

- **Found by** the [run with 400 trainers](where-the-time-goes.md).
- **Shown:** they took each coordinator in turn for slow, and received 2.1 MB instead of 1.36 in up to 338 s.
- **Cause:** a trainer asks for a candidate in the background. The agent downloaded it beside the last version, so each had half of the link, which is below `slowest_link_mbit` with any server.
  The vote canceled the candidate after about 240 s, and half of the link for 240 s is the missing 0.74 MB. That is inferred from the run's figures.
  A later run with 16 trainers logged it: one member's candidate began 0.1 s after the end, and it switched servers and received 2.6 MB in 389 s.
- **Wrong guesses:** a plan with the plain checkpoint and 17 deltas also has 2.1 MB, but causes no switch. The emulated link does not keep sending to a closed connection: two members whose links were paused during the download recovered at once.
- **Fix:** a candidate waits, with its partial files, from a run's end until the agent has the last version.
- **Test:** `TestCandidateLeavesTheLinkToTheLastVersion`.
