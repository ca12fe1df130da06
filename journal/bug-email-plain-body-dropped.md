# An HTML disclaimer dropped an email's plain body

- **Found by** an independent model that tested the reading of contracts.
- **Shown:** only "This email is confidential." was read.
- **Cause:** any HTML part displaced all plain ones.
- **Fix:** only the alternatives of an HTML body are omitted.
- **Test:** `test_only_an_alternative_of_an_html_body_is_omitted`.
