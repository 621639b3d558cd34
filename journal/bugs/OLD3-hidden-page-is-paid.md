# OLD3: a page that is hidden whole is paid on

A tester of the known limits found it. A report that a style hid whole was paid.

**Cause.** Two rules assumed that a script would show it.

**Fix.** Both are deleted.

**Test.** `TestAPageThatIsHiddenWholeReportsOnlyWhatIsDeclared`.

**Cost, and what was tried.** A site that hides its body until a script runs is unheard until its template says `own`.
