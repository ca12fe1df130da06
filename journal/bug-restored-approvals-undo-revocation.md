# A restored `approvals.json` undid revocations

- **Found by** a model that reviewed the known issues.
- **Shown:** the revoked file was trained on again.
- **Cause:** a revocation only deleted an entry.
- **Fix:** it also adds a line with a random id to `exclusions.txt`. `approvals.json` lists the ids that it has applied, so the others apply to an old copy. The agent takes the line for a pattern, and so notices its loss, also with the whole directory.
- **Test:** `test_old_copy_of_the_approvals_undoes_no_revocation`, `test_restored_files_do_not_undo_a_revocation`.
- **Cost:** format 2 of `approvals.json`. Each revocation discards unsent training. A lost line cannot be typed again, so it needs a `confirmed:` line.
