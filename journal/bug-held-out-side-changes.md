# A new draft moved a held-out contract into training

**Found by** an independent model that tested the trainer.

**How it showed.** After the signed versions were added, 4 of 4 held-out contracts were trained on.

**Cause.** The split hashed the longest draft of a group.

**Fix.** A contract keeps its side. A new draft joins its group's side, and an edited document that of its earlier text.

**Cost.** The split depends on earlier scans, so a rebuilt corpus can choose another. Private training still chooses by the longest draft alone, because
a unit must not depend on earlier contracts. It reports no held-out loss, but the report of `sparsemerge-adapt` can then include such a contract.

**Test.** `test_contract_stays_on_its_side_of_the_split`.
