# D60: a receiver that refused 64 contracts' events got no other contract's

**Found by** an independent tester of the clients and connectors.

**How it showed.** A webhook's receiver answered 404 for 64 contracts, and 200 for the rest. Another contract's result was never tried, though the webhook was only about 130 events behind. Nothing was lost.

**Cause.** A webhook has 64 turns to post, and a contract kept its turn through all its retries, which go on for ever.

**Fix.** A turn is held for one request (`webhook/lanes.go`). As API.md says, all contracts still wait once one is 1,024 events behind.

**Test.** `TestRefusedContractsHoldUpNoOther`, in `internal/api/webhook`.

**Cost.** A receiver that is down is tried for up to 1,024 contracts, where it was for 64. That is about four requests a second once the pauses have grown to five minutes, and as many lines in the node's log. It still has 64 at a time at most.
