# TIME5: a trial in another container took a running node for stopped

**Fixed. Found by** a tester of the operator's tools.

**How it showed.** With process ids of its own, `upgrade --dry-run` said "The node stopped quietly" beside a running node, and named no policy to quarantine.

**Cause.** The system gives the id 0 for a lock's holder in another namespace, and 0 also stood for no holder. `backup`, `emergency` and `doctor` rested on the same answer.

**Fix.** Such a holder has a negative id, which nothing signals.

**Test.** `TestANodeIsSeenToRunFromAnotherContainer` in `internal/node/home`. It needs the right to make a namespace.
