# --redact skipped all below a key named type or role

- **Found by** an independent model that tested the member's programs.
- **Shown:** a tool's parameter named `type` and a speaker's name kept a listed term.
- **Cause:** the keys were exempt, whatever their values.
- **Fix:** only the standard roles, types and weights are exempt.
- **Test:** `test_term_is_redacted_below_the_keys_of_the_structure`.
