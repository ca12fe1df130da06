# A lost or restored file lifted a restriction

**Found by** an independent model that tested the trainer. The limit of the count was [known](lost-exclusions.md).

**How it showed.** Withheld contracts were trained on in three cases. A start with any `--exclude` recreated a lost `exclusions.txt`. A pattern or
`--epsilon` that preceded the first task was forgotten with its file. After a restore of the directory, any pattern or `--epsilon` replaced the lost one.

**Cause.** A missing line counted as a deliberate deletion. The agent recorded restrictions only for a task, and the cluster's mark only counted them.

**Fix.** A pattern ends only with a line `lifted: PATTERN`. The scan and the agent each refuse a file that lacks one of their patterns. The agent
records restrictions every second, in any state of the run. The mark has an HMAC of their set under the member's key, so the cluster cannot test a guess.
It advances only from a mark that the cluster has, or an old copy could overtake the original's generation.

| Rejected | Why |
| --- | --- |
| A revision line in the file, to tell an edit from a restore | The trainer would rewrite a file that a user is editing. |
| One tag per pattern | The mark is sent in every round, and a firm can withdraw thousands of contracts. |
| A short unkeyed digest | It is evidence for a guess. |

**Cost.** Deleting a line no longer lifts it. A firm that has lost its key too, or passes new patterns before the lost ones, must confirm its patterns with a
line that the error gives. The mark of a member with restrictions grows by 85 bytes. A mark that release 0.4.0 or its cluster stored has only the count.

**Test.** `internal/member/exclusions_test.go`, `test_lost_line_is_refused_until_it_is_passed_again_or_lifted`.
