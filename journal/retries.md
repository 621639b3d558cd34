# Retries

Tried as a user would, two dead feeds left 5,000 claims undetermined. Asking them again took a script, and the list of them only grew.

| option | for it | against it |
|---|---|---|
| The books keep each unresolved claim for a year, and copy it into a retry that is judged as of the first asking (133e496a) | It also serves a policy whose cover goes by the time of asking | A row and an agenda entry for each unresolved claim, which nobody is charged for. It had its own sums for paying once, and its own look-back. A trial port of those paid one claim 3,000 for 1,000, and another 0 |
| **A retry is an ordinary claim, under the key `ID/retry`** | The hall does not change. The ledger already pays a loss once, by the terms of its date | It cannot go back in time, so nodes must refuse some claims |

The second was chosen, and only the second was built on the ledger.

**The list needs no state.** A question's id follows from its application and key, so a node looks up two ids for each unresolved claim that a list passes: the reader's retry and the asker's. That is work in proportion to the unresolved claims in the list's span, retried or not.

**The look-back is kept in two ways.** A retry names no edition if it goes to the newest, so the network looks back from it as from any claim. But the network does so for a payer's question only after a `keep`, and for a claimant's only soon after the move or once the new sources date the loss.
So a retry also asks under the claim's own edition, where a ledger makes that safe. A claimant who retries soon after a move thus has that edition asked twice, which costs a hearing and no money.

**Left open.** A policy with no `incident` whose cover ended during the outage cannot be retried: that needs the hall to judge as of the first asking.

**The node plans a retry.** The command did so at first. But the checks need a parsed template, which two SDKs and the desk cannot have. A node now returns the questions to ask, or refuses. That decides what a client signs, so the SDKs take it from over a third of the nodes.
