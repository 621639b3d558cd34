# SDK15: Brightwater could not import where its earlier release had run

**Found by** a tester of clients. `import` stopped at "port_closure is published, and never changes".

**Cause.** The example's words changed, under the same name and version.

**Fix.** If the office owns the published template, it goes on with that, and says so. Publishing the next version would have made every policy that was imported before a conflict.

**Test.** `TestBrightwaterImportsUnderTheTemplateOfItsEarlierRelease`.

**Cost.** New policies have the earlier terms until they are moved.
