# LEFT12: pages that a person reads with no doubt are cut or unclear

**Open. Found by** a review of what earlier fixes had left.

**How it shows.** A chart's legend makes a whole PDF unclear. A sideways paragraph cannot report. Nor can an item of a list in HTML whose bullets are all ticks, or a figure with a part in a tag such as `<data>`, though nothing styles that.

**Cause.** Each is taken for what a fix guards against: a form's choices ([SEEN4](SEEN4-a-pdfs-radio-buttons-vanish.md)), digits out of order ([SEEN3](SEEN3-a-pdfs-digits-are-joined-doubled-or-split.md)), a list of ticks and crosses ([SEEN5](SEEN5-a-sign-is-dropped.md)), and a footnote's mark ([LEAF3](LEAF3-a-mark-joins-a-figure.md)). A turned table ([SHAPE1](SHAPE1-turned-headings-leave-their-table.md)) and Arabic with a `<` ([SHAPE2](SHAPE2-arabic-is-reversed.md)) are cut likewise.
So are a grid among the lines of a cell ([TWIG2](TWIG2-only-some-line-ends-are-marked.md)), a row of roles with a heading's tag for a cell ([TWIG1](TWIG1-a-row-of-roles-shifts.md)), and a digit whose tag states the size that it would inherit ([TWIG3](TWIG3-one-font-size-cuts-a-figure.md)).

**What was tried.** [LEAF5](LEAF5-ordinary-pdfs-are-cut-or-joined.md) and [LEAF7](LEAF7-ornaments-cut-a-page.md) narrowed those rules for other shapes. Nothing was tried for these.

**Tests.** `TestALegendMakesNoFileUnclear`, `TestASidewaysParagraphIsRead`, `TestTicksForBulletsCutNoPage`, `TestAGridInACellCutsNoPage` and `TestAFigureWithAPartInAnUnstyledTagCutsNoPage` are expected to fail.
