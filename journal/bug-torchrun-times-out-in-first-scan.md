# Under torchrun, a long first reading of excluded files crashed the trainer

- **Found by** an independent model that tested the trainer.
- **Symptom:** with `--exclude` and slow storage, every process ended after 30 minutes with `DistStoreError`.
- **Cause:** the main process reads the excluded files before it joins the process group, in which the others waited with PyTorch's default timeout.
- **Fix:** they first wait for it in the group's store. A longer timeout for the group was rejected, because a hung collective would then never end.
- **Test:** `test_other_processes_wait_beyond_the_default_timeout_for_the_main_one`.
