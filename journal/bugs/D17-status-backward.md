# D17: a status went backward in search, in the overview and within one client

**Found by** an independent review of the API and the SDKs.

**How it showed.** After `final`, an independent review saw `pending` in a search at another honest node, and `accepted` in the overview of the same node.

**Cause.** Search waited for no nonce, and the overview was a copy up to a second old.

**Fix.** Search makes sure that the node is not behind. The overview still picks its open questions from the copy, but shows each as it is after a nonce. If the node cannot be sure within two seconds, it leaves them out.

**Test.** `TestNoReadShowsAStatusGoingBackward`.

**Cost.** Both take a block or two longer. On a halted log there is no search, and the overview has its counts and its latest results, but no open questions.

## Within one client

With one liar, a client read `final` and then `pending`, since an open status was one node's word. In all three SDKs, `get` and `wait` now believe an open question's status, contract and answer
only when over a third of their nodes give the same. One of those is honest, so a liar can neither turn a status back nor run it ahead.
A command's `--wait` no longer ends on the status that came beside the receipt.

**Tests.** `TestAClientsOwnReadsNeverGoBackward`, `TestALiarCannotEndACommandsWaitForAnAnswer`, and the cases "get" and "wait until accepted" of [sdk/lies.json](../../sdk/lies.json).

**Cost.** With four nodes such a read takes two requests, and with 400 it takes 134. Waiting for the end costs no more. The benchmark's clients set `TakeOneWord`, and send what they did before.

## In a list, and beside a receipt

Both were still one node's word. A first try asked for witnesses, and failed: honest nodes list at different heights, so no page was agreed in two minutes, and every claim would have been on the log 134 times at 400.

**Beside a receipt,** the seal now does the work. The receipt for an ask says whether its question was pending or accepted, and when the signature of that copy expires.
A client that finds its own signature there knows how the question stood during its call, from one node. That holds for a repeat too, so a liar who carries a claim and then stalls adds nothing.
If the node shows more than its receipt, the question is shown as pending. Only a receipt for another signature, or for an appeal, needs witnesses, who must give the same status.

**In a list,** witnesses need not agree on the page. Over a third of the nodes are asked for it, and each question whose status they do not all bear out is read by itself. One that does not exist is left out.

**Tests.** `TestNoLiarTurnsAStatusBackInARetryOrAList`, whose nodes now also answer a read of the one question, `TestAReceiptOfThisCallProvesAnOpenStatusByItself`, `TestAReceiptSaysHowItsQuestionStands`,
and the cases "list", "ask" and "ask all" of [sdk/lies.json](../../sdk/lies.json).

**Cost.** A receipt has up to twelve more bytes, and each ask takes one more look at its question. With four nodes a page takes two requests, and with 400 it takes 134.
A liar among those, or a list that changes fast, can have every question on the page read again. An appeal without a reason now goes to as many nodes as one with. None of this was measured at 400.

**Left.** The rest of a listed question, totals, search, the overview, and events that are not results are one node's word, as the guide says. A liar can still leave a question out of a list.

The witnesses of a list brought [D54](D54-last-liar-chooses-a-list.md).
