# KEY5: a template under 64 KiB got 413 if JSON escaped much of it

**Found by** a tester of keys, with comments in Cyrillic from Python.

**Cause.** Routes allowed two bytes of JSON for each byte of text, and JSON may take six.

**Fix.** They allow six, for templates, statements and reasons.

**Test.** `TestATemplateIsTakenHoweverJSONSpellsIt`.
