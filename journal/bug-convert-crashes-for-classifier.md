# A classifier with other than two labels could not be merged

**Found by** an independent model that tested the trainer. `sparsemerge-convert` ended with a traceback about the head's size.

**Cause.** The base model was loaded with the default number of labels, and only two task types had a class.

**Fix.** `sparsemerge.json` stores the labels and the padding token; without them, the saved head gives the number of labels. The class is the one that the adapter names.

**Test.** `test_merged_classifier_has_its_labels` in test_convert.py.
