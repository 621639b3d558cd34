# G8: dev deleted a file of the user's

**Found by** an independent review of the commands and their guides.

**How it showed.** `dev --dir DIR` removed a `dev.json` that the user had there.

**The cause.** It took any file of that name for one that a killed run had left.

**The fix.** It founds no network in a directory that has one.

**The test.** `TestDevDestroysAFileOfTheUsers`.

**What it cost.** Nothing.
