# PRESS20: a cut prompt was believed once the server's context had shrunk

A tester of the way from a page to a vote found it. The server lost a correction from the middle of a page, and the claim was paid.

**Cause.** The context was learned once, and only a count a fifth too low was doubted.

**Fix.** A server that states its context is asked after each reply. Any other is measured anew after it has refused a connection, and a count near a power of two is tried again with padding.

**Test.** `TestAContextThatShrinksALittleIsNoticed`.

**Cost, and what is left.** Three small requests for each call to a server that states its context. A margin of 8 tokens around each power of two took more probes than `TestAServerWithRoomIsSeldomProbed` allows, so it is 4. Measuring anew every few minutes was ruled out, since a probe has up to 48,000 tokens. So a silent server that shrinks to an odd size, with no call failing, can still cut a little unseen.
