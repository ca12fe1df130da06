# Invisible characters of a CSV file became part of a name

**Found by** an independent model that tested the operator's commands.

**How it showed.** A zero-width space, or a byte order mark in the middle of the file, stayed in the name.

**Cause.** Neither counts as white space.

**Fix.** Both are deleted from the cells. The finder also noted that an unquoted `A,120,000` under `name,contracts,note` gives 120 contracts. That is a valid row with three cells, so it stays.

**Test.** The case "invisible characters" in `internal/operator/input_test.go`.
