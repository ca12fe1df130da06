# A slow member still adopted a wrong address

**Found by** an independent model that tested the fixes of the agent and the aggregators. With a silent `member_address`, members that left a slow coordinator dropped their working addresses.

**Cause.** The [first fix](bug-wrong-member-address-strands-members.md) took the client's next address for the one that had answered.

**Fix.** The view has the address that sent it.

**Test.** `TestAddressThatIsOnlyTheNextToTryReplacesNoWorkingOne`.
