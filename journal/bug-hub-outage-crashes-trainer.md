# The trainer crashed when its proxy could not reach the model hub

**Found by** an independent model that tested the trainer.

**How it showed.** A restart ended in a traceback of the HTTP library, although the pinned model was cached.

**Cause.** transformers falls back to its cache after a refused connection, but not after other transport errors.

**Fix.** After any such error, the cached snapshot is loaded as a directory. Without one, the error names `--base-model`.

**Failed attempts.** `local_files_only` does not reach the search for an adapter file, and the offline flag is ignored by an open session of huggingface_hub 0.34.
The cache is not tried first, because an interrupted download could then never complete. Each load therefore still asks the hub.

**Test.** `test_cached_model_loads_while_the_proxy_cannot_reach_the_hub`.
