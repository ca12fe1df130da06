# A converted adapter can be read by every local user

**Found by** an independent model that tested the trainer. `sparsemerge-convert` wrote a GGUF file with mode 644.

**Cause.** Only two commands set a umask. The merged weights were private by an accident of safetensors.

**Fix.** `run_entry_point` sets the umask 077 for every Python command.

**Test.** `test_only_the_owner_can_read_the_output` in test_convert.py.
