# Partition directories counted only for Parquet

- **Found by** an independent model that read the scans.
- **Shown:** `client=Acme Corp` did not match `client=Acme%20Corp/a.csv`, and `contract=K1/` formed no contract. In Parquet, `system=Acme/` became a system prompt.
- **Cause:** the Parquet reader added them as columns.
- **Fix:** all tables get them as fields that are never trained on, and paths are also matched percent-decoded. JSON Lines also accepts `"Contract"`.
- **Test:** `test_pattern_matches_an_encoded_directory_in_every_format`, `test_directory_or_capitalized_field_names_the_contract_in_every_format`, `test_directory_is_no_system_prompt_or_template_variable`.
