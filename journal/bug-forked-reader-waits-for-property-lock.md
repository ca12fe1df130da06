# The reader of an archive with an excluded member could wait for 600 s

- **Found by** a model that investigated one hang of `test_no_order_of_two_trainers_and_read_errors_keeps_an_excluded_text`. No stack was recorded. A thread that holds the lock at the fork reproduces such a hang.
- **Shown:** the reader of a new zip file ran into its timeout, and the file counted as incompletely read.
- **Cause:** in Python 3.11, all instances share the lock of a `cached_property`. The forked reader computed `Selection._walkers`, and inherited the lock if the monitor's thread was computing its own.
- **Fix:** the parent computes the property before it forks.
- **Test:** `test_forked_reader_of_an_excluded_member_creates_no_walker`.
