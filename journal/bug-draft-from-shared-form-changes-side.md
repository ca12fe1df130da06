# A draft from a shared form can get the other side than its contract (open)

**Found by** an independent model that checked the corrections of the restore, the held-out split and the PDF reader.

**How it shows.** Among contracts with a similarity near 0.55, 13 to 17 of 750 added drafts were on the other side of the held-out split than their retained contracts.

**Cause,** by reading. A new contract takes the side of its unit, which can have contracts of both sides.

**Not attempted:** inheriting the side of the most similar retained contract.

**Test.** `test_drafts_from_shared_forms_take_the_sides_of_their_retained_contracts` is expected to fail.
