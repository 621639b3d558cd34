# READ33: a name with a decomposed accent matches no row

A run of one sample in many saved forms found it. `@.station == 'Málaga'` gave no rows, and no error, when the file had `a` and its accent as two characters.

**Cause.** Selectors and a mapping's expressions compared bytes.

**Fix.** A selector compares composed forms. In a mapping, a cell takes the spelling of an equal text in the template, the params or the args.

**Tests.** `TestANameMatchesHoweverItsAccentsAreEncoded`, `TestWhereFindsANameHoweverItsAccentsAreEncoded`.

**What was ruled out.** Composing every cell would have broken a policy whose param was copied from such a file. A search for part of a cell, as with `contains`, still goes by characters.
