# A `LISTNUM` field missed its list, and shifted the following numbers

**Found by** an independent model that compared the readers with those of 0.4.0 on 721 public files.

**How it showed.** Statutory instruments had "1.—a)" and then "(1)", where the publisher has "1.—(1)" and "(2)". Release 0.4.0 omitted the first number.

**Cause.** The field names `SEQ1`, and the list is `seq1`. The field therefore counted in a built-in list.

**Fix.** Names are compared in any letter case. Of 657 numbered paragraphs in those instruments, 18 differ from the publisher's XML instead of 159.
17 of them are in one test file of the publisher's parser, and were not examined.

**Test.** `test_list_field_names_its_list_in_any_letter_case`.
