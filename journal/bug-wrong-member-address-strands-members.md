# A wrong `member_address` stranded every member

**Found by** an independent model that tested the operator's tools. After a typing error, no agent could learn the corrected address.

**Cause.** An agent replaced its addresses by those of a view, and stored them, without trying one.

**Fix.** It keeps the earlier addresses until a coordinator has answered at a listed one. A failed write of `member.toml` is now repeated.

**Test.** `TestMembersSurviveAWrongMemberAddress`.
