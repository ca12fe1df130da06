# An escape in a removed style element made a page unreadable

**Found by** an independent model that checked the last fixes.

**How it showed.** A page with `content: '\14'` in a `style` element that its script removes was reported with a ValueError. 86a0f95 read it.

**Cause.** [Rewriting that element](bug-html-revealed-page-lost.md) decoded the escape, and lxml refuses control characters.

**Fix.** They are escaped again.

**Test.** `test_page_is_read_if_its_removed_style_has_an_escaped_control_character`.
