# A Windows-1252 list of firms is refused if part of it reads as UTF-8

**Found by** an independent model that checked the fix for UTF-8 files with invalid bytes. A documented limit.

**How it shows.** `member invite --csv` refuses a Windows-1252 file with `Müller` and `Weiß–Koch`, which 0.4.0 read.

**Cause.** `ß–` is a valid UTF-8 sequence, so the file looks like UTF-8 with an invalid byte.

**Why it stays.** The bytes do not tell the two cases apart. A wrong guess stores garbled names, which cannot be changed. The refusal changes nothing, and saving as "CSV UTF-8" resolves it.

**Test.** `TestWindows1252ThatPartlyReadsAsUTF8IsRefusedWithTheRemedy`.

**Second reader.** An independent model found that marking the refusal as an expected failure kept the check of its message.
