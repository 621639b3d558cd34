# D17: a status went backward in search, in the overview and within one client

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

## Still open

A list, and the open question that comes beside a receipt, are one node's word. So a liar can show a final question as pending there: `TestNoLiarTurnsAStatusBackInARetryOrAList`, which is expected to fail.
Two cures were tried in the Go SDK, and both made that test pass.

- **Witnesses for each page of a list.** Honest nodes answer at different heights. With five new questions a second on simulated nodes, no page was agreed in two minutes, among 4 nodes or 40.
- **Witnesses for the status beside a receipt.** Every claim would then be sent to over a third of the nodes, and be on the log as often: 134 times at 400. Repeats are rationed, so that would cap every application's rate.
  A read in its place needs the scope `read`, which a token that may only ask lacks. It was not kept, and its cost was not measured.

`Get`, `Wait` and `Stream` are not affected.
