# D46: the last witness chose an open question's deadlines, and the words of a receipt

**Found by** someone whom the record does not name.

**How it showed.** A liar who was the last witness of an accepted question could say that it might be appealed for another day, or no longer, or that it had another key. A payer who believed the first would miss its appeal.

**Cause.** Witnesses agreed on seven fields, and the caller got the whole of the last reply. TypeScript also gave back a node's description of a receipt, having checked only its proof.

**Fix.** In all three SDKs witnesses agree on every field but `rounds`, `tokens`, `parked` and `waits_behind`. Deadlines drift from block to block, so they are agreed to the minute, and the earliest is given.
TypeScript refuses a receipt that does not describe the request that was sealed.

**Tests.** The cases "windows" of [sdk/lies.json](../../sdk/lies.json), and "a receipt that a node has altered beside its proof is refused".

**Cost.** A read asks again if its witnesses' deadlines fall in different minutes.

**Left.** A liar can make a deadline seem up to a minute earlier.
