# LEAD14: one application's webhooks used up a node's files, and the node exited

**Found by** a tester of leads, and by a review of the code.

**How it showed.** Under a limit of 1,024 files, eight webhooks whose receiver hung ended a node with "open signed: too many open files".

**Cause.** The log took one refused `open` as fatal, and the webhooks' sockets do not follow the limit.

**Fix.** The log's blocks and its mark wait for a file, as the store does, through `pebblefs.Patient`.

**Test.** `TestOneRefusedOpenDoesNotEndTheLog`.

**Left.** Webhooks can still use up the files, and the node then stalls until a socket closes. The witness does not wait.
