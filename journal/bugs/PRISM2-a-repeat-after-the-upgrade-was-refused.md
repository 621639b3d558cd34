# PRISM2: a creation or sweep that was taken got 422 when it was repeated after the upgrade

**Found by** a tester of the strict reader.

**How it showed.** Rules 5 took a creation and a sweep with half an emoji in their metadata. Sent again after the upgrade, both got 422. A client that then mended the sweep and used a new key would have swept twice.

**Cause.** The [strict reader](../one-meaning.md) ran before the books looked for a repeat, and only a claim was excused.

**Fix.** Before the books refuse, they look for the sweep's digest, or for each policy of the creation with the same origin.

**Cost.** A refused creation is parsed once more, and is charged for that. A repeat is still refused if it is a bearer's body that names one of the API's own members twice or in the wrong case, or an enrolment that does.

**Test.** `TestAWriteThatEarlierRulesTookIsNotRefusedWhenItIsSentAgain`.

The same tester saw that a bearer's `args.statement` could be given twice, and the first was dropped. That is now refused. `TestAStatementIsGivenOnce` shows it.
