# READ14: `//level[last()]` does not mean what XPath says

A tester of the reader found it. Of two gauges, only the second one's last level was selected.

**Cause.** Positions were counted among all descendants.

**Fix.** They are counted within each parent. Elements that nest also gave a node twice, or out of order, so each step now gives a set.

**Test.** `TestXPathCountsWithinEachParentAndGivesASet`.
