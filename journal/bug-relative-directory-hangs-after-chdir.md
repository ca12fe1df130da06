# A `Member` with a relative directory hung after `os.chdir`

**Found by** an independent model that tested the trainers.

**How it showed.** It restarted its agent without end.

**Cause.** It kept the relative path.

**Fix.** The constructor makes it absolute.

**Test.** `test_program_changes_its_directory_and_copies_the_model`.
