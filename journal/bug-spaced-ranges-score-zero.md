# A range or list with other spaces scored 0

- **Found by** an independent model that tested the scores and exports.
- **Shown:** `2019-2020` against `2019 - 2020`, and `5%-10%` against `5-10%`. Section 1.10 equaled 1.1 beside the amount $1.1.
- **Cause:** digits with their separators are one word.
- **Fix:** a sequence of numbers that both texts have gets one spelling. A bare decimal keeps its zeros if both texts have the amount.
- **Test:** `test_spellings_of_one_value_score_one`, `test_section_number_is_not_rounded_like_an_equal_amount`.
