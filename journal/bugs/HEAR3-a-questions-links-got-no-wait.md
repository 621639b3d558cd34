# HEAR3: eight seconds of 404 on a question's own links closed a market wrongly

**Found by** a tester of hearings, on four real validators.

**Cause.** A first hearing took a link's 404 for silence at once, and doubted only the named pages of silent sites.

**Fix.** A missing link is doubted as a named page is, on any site: for half a minute, or a patience before a deadline's answer.

**Test.** `TestSilenceMustBeShown`, in `internal/hall`.

**Cost.** An invented link delays its own question by that long.
