# A reinvitation ended a suspension

**Found by** an independent model that tested the operator's commands, and by an independent model that checked a record of the members' requests.

**How it showed.** A suspended member was merged again after `member invite --reinvite` and `member join`.

**Cause.** One field held both the enrolment and the suspension.

**Fix.** An invited member keeps its suspension, which the operator can also start or end before the enrolment. A reinvitation does end a withdrawal,
which a thief may have sent; the firm's trainer withdraws again if its budget is spent.

**Test.** The scenario `reinvitation.txt`, and `TestAReinvitationEndsAWithdrawalByTheEarlierKey`.
