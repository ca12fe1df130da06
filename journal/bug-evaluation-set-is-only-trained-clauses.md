# The evaluation set had only questions whose clause was trained on

- **Found by** an independent model that tested the fix for [prompts with one instruction](bug-shared-instruction-leaves-no-result.md), of which it is a regression.
- **Symptom:** with three questions about each of 3,700 short clauses, 2 of 10,860 records were held out, and both clauses were trained on.
- **Cause:** every candidate has sibling questions, so only the false negatives of the overlap test remained.
- **Fix:** if over three quarters of the candidates overlap other contracts, none is held out. That share was 97% or more with sibling questions, and 3 to 14% without.
- **Cost:** as in 0.6.0, that member has no evaluation set until it gives each clause's questions one `"contract"`.
- **Test:** `test_set_does_not_consist_of_the_few_questions_whose_clause_is_common`.
