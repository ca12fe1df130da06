# A UTF-8 name with ɛ or ɔ after two capitals was read as Windows-1252

- **Found by** an independent model that tested [the opposite fix](bug-windows-1252-list-read-as-utf-8.md), before the release.
- **Cause:** "GBɛKO" has the bytes of "GBÉ›KO", and the rule for such accidents covered all phonetic letters.
- **Fix:** it omits those two, which names have.
- **Test:** `TestWindows1252ThatPartlyReadsAsUTF8IsRead`.
