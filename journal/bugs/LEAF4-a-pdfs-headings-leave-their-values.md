# LEAF4: a ruled PDF's headings were moved off their values

A tester of the reader's fixes found it. If a table's last row was aligned otherwise than the rest, as an "n/a" or a mean may be, "Low" came to stand nearer to the highs than "High" did.

**Cause.** The fix of [SEEN3](SEEN3-a-pdfs-digits-are-joined-doubled-or-split.md) moved each heading over the last cell between the same rules, anywhere on the page.

**Fix.** A line with no rules ends a table. A heading is moved only if its column's values stand one under another, and it is over none of them.

**Test.** `TestAHeadingIsMovedOnlyOverAllOfItsTablesValues`.

**Cost.** A heading that has a digit, or whose values are aligned in several ways, stays where the page has it.
