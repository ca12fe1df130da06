# A wrong number got a task score of 1

**Found by** an independent model that tried the kinds of bug that are reported for similar projects. "5.1%" scored 1.00 against "1.5%", and "1000" scored 0 against "1,000".

**Cause.** Every punctuation mark ended a word, and word F1 ignores the order of words.

**Fix.** `tasks/words.py` makes a number one word with its sign and separators, and removes only separators of thousands and zeros that cannot matter.
A unit counts if both answers have one: as a word of its own it gave "5.1%" half a point, and without it $100 equaled €100.
Neither reference is right on numbers: SQuAD's normalization equates 1.5 with 15, and `rouge-score` splits as the old code did.
On 20,000 random pairs of English text without numbers, both metrics equal ROUGE-1 and ROUGE-L of `rouge-score` within 1e-9.
The scoring version is part of a curve's sample, so old and new scores are not mixed.

**Test.** `test_different_values_score_zero` and `test_formatted_numbers_are_equal_only_if_their_values_are` in test_tasks.py.
