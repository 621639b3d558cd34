# G10: dev ignored --appeal-window on an existing directory

**Found by** an independent review of the commands and their guides.

**How it showed.** `dev --appeal-window 5m` ran with the 5 s of an earlier run, and said nothing.

**The cause.** Only `--validators` was compared with the network that was there.

**The fix.** The window is compared too, and one that differs is refused.

**The test.** `TestDevIgnoresTheAppealWindow`.

**What it cost.** Nothing.
