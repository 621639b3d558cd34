# LEAD14: one application's webhooks used up a node's files, and the node exited

**Found by** a tester of leads, and by a review of the code.

**How it showed.** Under a limit of 1,024 files, eight webhooks whose receiver hung ended a node with "open signed: too many open files".

**Cause.** The log took one refused `open` as fatal, and the webhooks' sockets did not follow the limit.

**Fix.** All webhooks together get half of the files that clients cannot take, and each has a share that no other can use. The log's blocks and its mark wait for a file, as the store does.

**Test.** `TestHungReceiversTakeOnlyTheSocketsThatTheNodeCanSpare`, `TestOneRefusedOpenDoesNotEndTheLog`.

**Cost.** Under a limit below 53,248 files, fewer events go side by side.
