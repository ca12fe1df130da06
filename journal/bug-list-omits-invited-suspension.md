# `member list` does not show the suspension of an invited member (open)

**Found by** an independent model that tested the operator's commands.

**How it showed.** After `member invite` and `member suspend`, the list shows only `invited` and the invitation's expiry.

**Cause.** The coordinator stores that suspension in `Member.EnrolsSuspended` and applies it when the member joins, but `round/status.go` does not copy it to `protocol.MemberStatus`.

**Not fixed; no change was attempted.** It needs a new field in the coordinator's status, and a note in `health/members.go`. The command cannot derive it from the status, because `--reason` is optional.

**Test.** `test_list_shows_the_suspension_of_an_invited_member`, expected to fail.
