# A Windows-1252 list with `ß–` or `É’` was refused

- **Found by** an independent model that tested the invitations.
- **Shown:** `member invite --csv` took it for UTF-8 with an invalid byte.
- **Cause:** those bytes are a letter of N'Ko and a phonetic letter.
- **Fix:** such a letter is no evidence of UTF-8 after a Latin letter, or after two capitals. All other mixtures are still refused.
- **Test:** `TestWindows1252ThatPartlyReadsAsUTF8IsRead`, `TestUTF8WithAnInvalidByteIsRefusedWithTheRemedy`.
