# `member invite --csv` omitted firms, and garbled names

**Found by** an independent model that tested the operator's commands.

**How it showed.** In a sheet that was sorted together with its header, only the firms below the header were invited. One stray byte in a UTF-8 file garbled every accented name.

**Cause.** Every row above the header counted as a title, and any invalid byte selected Windows-1252 for the whole file.

**Fix.** Both files are refused, with the line: a title row that has a name and a count, and invalid bytes beside non-ASCII UTF-8.

**Cost.** A title such as `Firms,2027` must be deleted.

**Test.** `TestAmbiguousInviteesAreRefused`.
