# A process under `torchrun` aborted at its exit

- **Found by** `test_process_group.py`, once on a loaded machine: `terminate called without an active exception`. 16 further runs did not repeat it.
- **Probable cause:** the cache of the control group referenced both process groups, so six Gloo threads outlived `destroy_process_group`, as `/proc` showed. Python ends a thread that asks for its lock during the exit, which aborts C++ code.
- **Fix:** the cache is cleared first. No Gloo thread remains.
- **Test:** `test_process_group.py` requires that the group is freed.
