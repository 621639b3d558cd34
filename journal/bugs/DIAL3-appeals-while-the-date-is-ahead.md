# DIAL3: no signed appeal was taken while the log's date was ahead, and windows ran out

**Fixed. Found by** a tester of the operator's tools.

**How it showed.** Every validator's clock was an hour ahead for five seconds. After that each signed write got "it has expired", while windows ran. A claim whose report had been corrected was paid 5000.

**Cause.** The log's date never goes back. The books want an expiry after that date, and the node wanted one within ten minutes of its own clock. None was both.

**Fix.** The node counts the ten minutes from the later of the two. Its refusal carries a sealed statement of the log's date, and the three SDKs check that and sign again, to expire ten seconds later.

**Considered.**

- Stopping the hall's clock while dates creep would stop every answer for as long as the clocks had erred. The [swarm](../swarm.md) has four scenarios against just that.
- Taking expired signatures meanwhile would let a liar carry a request whose refusal has been forgotten.
- A date on a node's word would let a liar get a signature that lasts for years.

**Tests.** `TestASignedAppealIsTakenWhileTheLogsDateIsAhead` in `internal/api`, and one each in the Python and TypeScript SDKs.

**Cost.** While the date is ahead, each signed write takes a second try and one more seal.

**A holder's other writes** at first got no proof of the date, since that has every validator look for a question, which no stranger may cause. While the date is over two minutes ahead, holders now
have ten such looks a second at each node. The same test holds that. A claim that a rerun found slow to become final was [TIME1](TIME1-windows-race-while-dates-creep.md).

**A limit.** Earlier SDKs and signed batches are refused until true time is within five minutes, though a bearer token works. No validator votes for a date that is over 2 s ahead of its own clock,
so this takes over two thirds to be wrong or to lie, together. Nor could a node take an earlier SDK's signature: by the log's date it has expired, and it has the bytes of one
that was refused, and whose note has been dropped. While the nodes' clocks are still ahead, they cannot tell that from a client's that is behind, and refuse it.
