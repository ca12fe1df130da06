# The guide's lines made `member.toml` invalid, and the member stayed ready

- **Found by** an independent model that tested the agent.
- **Shown:** the lines for hours and bandwidth, added at the top, gave "already defined". The member sent nothing, and reported no reason.
- **Cause:** `member join` wrote both keys at their defaults, and `getActivity` ignored the policy's error.
- **Fix:** the keys are omitted at their defaults. An agent that cannot check its policy is idle with a fixed reason, which `status` reports as `member_misconfigured`. It does not withdraw, because an editor's half-written file would then use up its rejoins.
- **Test:** `TestOperatorSeesAnInvalidConfigurationUntilItIsCorrected`, `TestBandwidthLimitBoundsADownload`.
