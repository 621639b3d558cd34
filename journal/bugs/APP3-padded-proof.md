# APP3: a padded proof stopped a client for good

**Found by** a tester of the clients.

**How it showed.** After a recovery, a liar added 300 kB to an old proof. The nodes could not read the report, so none excused the fork.

**Cause.** Python and TypeScript kept the liar's own object as evidence.

**Fix.** They keep the five members that were checked, in one spelling. TypeScript also took a seal that it had seen before if that came inside an array, and now refuses it. So no liar can have a real fork excused as unreadable either.

**Beside it,** all three SDKs reported a fork only once, and stopped for good if too few nodes were up just then. They now report it again after a minute.

**Tests.** "A fork is reported in its plain spelling until it is excused" in both, and `TestAForkIsReportedAgainOnceTheNodesAreBack`.

**Cost.** While a real fork lasts, one call a minute takes up to 3 s longer to fail.
