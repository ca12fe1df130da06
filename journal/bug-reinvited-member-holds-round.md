# A reinvited member with an update in flight held its round

An independent model that tested the core found it. With three members and `minimum_updates=3`, the round waited for its deadline.

**Cause.** The reinvitation drops the pending update. The agent neither resends what an earlier key has signed, nor told the cluster so.

**Fix.** It gives up that round, as for a withheld update, and rejoins once the round's manifest has resolved the update.

**Test.** `TestMemberWithAnUpdateOfItsEarlierKeyGivesUpTheRound`.
