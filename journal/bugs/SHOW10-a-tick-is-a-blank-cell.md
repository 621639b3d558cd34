# SHOW10: a tick from a common set was a blank cell

A tester of the reader found it. A closed port looked open.

**Cause.** Three families of icons were known, and any other left no trace.

**Fix.** More families, sprites and ligatures are known. Any other icon that is all of its cell is `(icon)`, with its name if it has one.

**Test.** `TestACellWithAnIconIsNotBlank`.
