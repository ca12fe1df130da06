# A damaged specification gave a wrong adapter

**Found by** an independent model that tested the clients. One flipped bit changed `lora_alpha` in the delivered adapter, or stopped the member.

**Cause.** The agent checked only that its copy of the specification existed.

**Fix.** The state has the file's digest. A starting agent deletes a copy that differs, and downloads it again.

**Test.** `TestDamagedSpecificationIsDownloadedAgain`.
