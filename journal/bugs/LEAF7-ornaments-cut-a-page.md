# LEAF7: ornaments cut ordinary pages

A tester of the reader's fixes found it. A page was cut for a tick in a variable that no rule reads, a counter named `h3`, a footnote's hidden bracket, a column's sort arrow, a numbered badge, or a printed link to `/`.

**Cause.** The fix of [SEEN5](SEEN5-a-sign-is-dropped.md) took each for a sign or a figure that it had left out.

**Fix.** Variables are followed by their names. A counter's value is a word of its own. A bracket that is raised or already closed leads no figure, and an arrow in a column's heading changes none.
A drawing of one digit that begins a line, before a capital, goes to the rest and cuts nothing.

**Test.** `TestAnOrnamentCutsNoPage`.
