# The result of a field in another field's instruction was read

**Found by** an independent model that tested the member's programs, by reading the code.

**How it showed.** In a `.docx` file with two fields in the instruction of an `IF` field, the second one's result was read, although only that of `IF` is displayed.

**Cause.** Both the separator and the end of the first field ended an instruction, so the second one ended that of `IF`.

**Fix.** The reader tracks the open results, and the end of a field with a result ends only that.

**Test.** `test_results_of_fields_in_the_instruction_of_another_field_are_skipped`.
