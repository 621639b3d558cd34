# D17: a status went backward in search, in the overview and within one client

**How it showed.** After `final`, an independent review saw `pending` in a search at another honest node, and `accepted` in the overview of the same node.

**Cause.** Search waited for no nonce, and the overview was a copy up to a second old.

**Fix.** Search makes sure that the node is not behind. The overview still picks its open questions from the copy, but shows each as it is after a nonce. If the node cannot be sure within two seconds, it leaves them out.

**Test.** `TestNoReadShowsAStatusGoingBackward`.

**Cost.** Both take a block or two longer. On a halted log there is no search, and the overview has its counts and its latest results, but no open questions.
