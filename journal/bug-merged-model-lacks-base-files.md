# A merged model lacked files of its base model

**Found by** an independent model that tried the kinds of bug that are reported for similar projects. A merged Gemma 2 model had no `tokenizer.model`, which llama.cpp's converter reads.

**Cause.** The command wrote only what `save_pretrained` writes.

**Fix.** It copies the base model's files other than weights unchanged, and keeps untouched embeddings tied.
It compares the output with PEFT's after the merge and after loading the saved model, which costs one more load and four short forward passes.

**Test.** `test_merged_model_has_the_other_files_of_its_base_model` in test_convert.py.
