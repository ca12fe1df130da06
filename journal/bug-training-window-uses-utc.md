# Training windows used UTC with a POSIX rule in `TZ`

- **Found by** an independent model that tried other projects' public bug reports.
- **Shown:** with `TZ=EST5EDT,M3.2.0,M11.1.0`, a member trained during its office hours.
- **Cause:** Go's `time.Local` takes `TZ` only as a file name, is read once, and is UTC after any error.
- **Fix:** the agent loads the zone whenever it reads `member.toml`, has the zone database embedded, and refuses windows with an unknown `TZ`. Package `time` parses a rule as the footer of a TZif file.
- **Test:** `TestTrainingWindowsUseTheTimeZoneOfTZ`.
