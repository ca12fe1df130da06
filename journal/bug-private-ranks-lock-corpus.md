# A private trainer under torchrun crashed after an edit

- **Found by** an independent model that tested a member.
- **Shown:** "database is locked" in the second process, in a large collection.
- **Cause:** after a partial scan, each process updated the outdated sketches.
- **Fix:** the main process lists the privacy units, and sends them to the others.
- **Test:** `test_only_the_main_process_of_a_private_trainer_writes_the_corpus`.
