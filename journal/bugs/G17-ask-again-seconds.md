# G17: "Ask again…" dropped the seconds of a time

**Found by** an independent review, by reading.

**How it showed.** An independent review saw it by reading. The explorer's form asked again about another moment than the first claim had.

**The cause.** The field held whole minutes.

**The fix.** It holds the whole time.

**The test.** `TestAskingAgainKeepsTheSecondsOfATime`, in Chromium.

**What it cost.** Nothing.
