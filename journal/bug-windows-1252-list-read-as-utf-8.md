# A Windows-1252 list with only `ß–` or `É’` stored wrong names

- **Found by** an independent model that checked the fixes of the readers.
- **Shown:** the whole file was valid UTF-8, with a letter of N'Ko.
- **Cause:** [the rule for such letters](bug-windows-1252-list-refused.md) applied only to invalid UTF-8.
- **Fix:** it applies to every file. A member that was stored under the garbled name keeps it.
- **Test:** `TestWindows1252ThatPartlyReadsAsUTF8IsRead`.
