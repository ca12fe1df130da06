# Text was read although a wider breakpoint hid it again

**Found by** an independent model that checked the corrections of the readers.

**How it showed.** The text of `hidden sm:contents lg:hidden` was read.

**Cause.** A showing class of any breakpoint cancelled the hiding one.

**Fix.** A hiding class cancels the classes of narrower screens.

**Test.** `test_class_of_the_widest_breakpoint_decides`.
