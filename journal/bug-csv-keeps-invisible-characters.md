# Invisible characters of a CSV file became part of a name (open)

**Found by** an independent model that tested the operator's commands.

**How it showed.** A zero-width space, or a byte order mark in the middle of the file, stayed in the name.

**Cause.** Neither counts as white space.

**Failed attempt.** Both were deleted from the cells. Another independent model then reused a file whose members 86a0f95 had invited:
`--reinvite` did not find the member, and without that flag, the firm became a second member. The change is undone.

The finder also noted that an unquoted `A,120,000` under `name,contracts,note` gives 120 contracts. That is a valid row with three cells, so it stays.

**Test.** `TestNameWithInvisibleCharactersEqualsThatOfAnArgument` checks the match, and has the expected failure.
