# Brackets in a pattern were a character class, and ß did not match SS

**Found by** an independent model that tested the document readers.

**How it showed.** `[Privileged]*` excluded `lease.txt`, and `Weiß*` did not exclude `WEISS SETTLEMENT.txt`.

**Cause.** The pattern was compiled both escaped and unescaped. `re.IGNORECASE` maps one character to one.

**Fix.** Brackets are literal, and the case-folded pattern is also compared with the case-folded path. Folding alone would make `gro?` miss `Groß`.
A line of an earlier release stops the scan if its character class excluded something that would now be read.

**Test.** `test_brackets_are_literal_and_case_is_folded`, `test_character_class_of_an_earlier_release_stops_the_scan`.
