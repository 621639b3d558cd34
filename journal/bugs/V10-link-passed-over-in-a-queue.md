# V10: a seat in a long queue passed over a link that had been down for seconds

**Found by** someone whom the record does not name.

An appeal linked a correction, whose page was down for five seconds as the seats were called. They then stood in their models' queues until the links were due, and voted without it, for an answer that pays.
It takes a queue, or a pause, nearly as long as the patience.

**Cause.** A seat fetches a link once, and asked only whether the time for waiting was over, not when it had last tried.

**Fix.** It does without a link only if it tried that within 16 s of the links being due, or later. Otherwise it excuses itself, and fetches afresh when it is called again.

**Test.** The last story of `internal/judge/testdata/stories/links.txt`. It was not staged on a whole network.

**Cost.** Such an appeal takes one more call of its seats.
