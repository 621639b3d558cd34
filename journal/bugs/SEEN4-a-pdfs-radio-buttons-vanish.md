# SEEN4: a PDF's radio buttons and filled boxes vanished

A tester of the reader found it. On a printed form, "Hours closed: 53" had not been chosen, but read as a statement and was paid.

**Cause.** Every circle and square passed for a bullet.

**Fix.** Shapes that touch are taken together. One of a letter's size, level with words, is a choice if it is large and open, differs from those above or beside it, or stands alone in a column.
The file is then unclear, as with a picture. Its lines join the rest too, so that `ignore: img` does not bring the bug back. A box under a form's field is left to the field.

**Test.** `TestADrawnChoiceIsNotPassedOver`.

**Cost.** Large open bullets, coloured lights and a chart's legend make a file unclear. Writing `[x]` was ruled out, since nothing shows which colour means chosen.
