# Redaction missed one-line lists, repeated keys and two forms of amounts

- **Found by** an independent model that tested the readers.
- **Shown:** `Acme, Bolt` and `['Acme', 'Bolt']` were one term. The first value of a repeated key kept its term. `875p` and the second rate of `$5 per share or 875 per unit` stayed.
- **Cause:** a comma before a space belonged to a term, decoding JSON dropped the first value, and an amount needed a currency beside it.
- **Fix:** a file's only line is also split at commas. JSON with a repeated key is redacted as text. Both amounts are replaced.
- **Test:** `test_each_term_of_a_list_in_one_line_is_redacted`, `test_term_is_redacted_in_each_value_of_a_repeated_key`, `test_amount_without_an_adjacent_currency_is_replaced`.
