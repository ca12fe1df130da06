# A private member evaluated a contract whose draft it trained on

- **Found by** an independent model that read the scans.
- **Shown:** after an edit in a large collection made a file the longest draft of a held-out contract.
- **Cause:** a partial scan does not group drafts.
- **Fix:** a private trainer groups them before it samples its held-out passages.
- **Test:** `test_private_member_does_not_evaluate_a_contract_whose_draft_it_trains_on_after_a_partial_scan`.
- **Cost:** the grouping of a complete scan, after each withdrawal of a private member.
