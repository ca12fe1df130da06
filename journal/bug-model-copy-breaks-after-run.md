# A deep copy of the model was unusable after the run

**Found by** an independent model that tested the trainers.

**How it showed.** A copy from the loop's body raised `AttributeError`.

**Cause.** PyTorch removes a parametrization from a class that the copies share.

**Fix.** The module first gets its own class.

**Test.** `test_program_changes_its_directory_and_copies_the_model`.
