# A correct label scored 0 if another began with it

**Found by** an independent model that tested the trainer. With the choices "Yes" and "Yes, with consent", a model that answers "Yes" and a line break had accuracy 0.

**Cause.** After the shorter choice only the end-of-text token and the longer choice's next token were allowed, and both were improbable.

**Fix.** After a complete choice every token is allowed, and the longest completed choice is the answer. A list of allowed endings would miss "1." beside "1.5".
A first version compared only tokens, and failed where one token spans a choice's end.
Choices are also encoded after their prompt or in the chat template, because SentencePiece adds a space to a text alone, and the template's end of turn ends an answer.

**Test.** test_task_decoding.py.
