# U6: a fragment undid a pin

**Found by** an independent tester of one-off questions and pins.

**How it showed.** `work.pdf#page=2#sha256=HEX` was taken, and was not pinned. A template that adds `"#sha256=" + args.digest` lost its pin to any address with a `#`, so the host could swap the file and appeal.

**Cause.** A pin was looked for only at the start of the fragment.

**Fix.** It is found after any `#`, or any `&` within the fragment. All that follows it must still be a digest.

**Tests.** `TestAFragmentBeforeAPinDoesNotUndoIt`.
