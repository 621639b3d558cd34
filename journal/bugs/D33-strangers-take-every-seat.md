# D33: strangers at several addresses could take all of a node's connections and requests

**Found by** someone whom the record does not name.

**How it showed.** It was left over from [D2](D2-http2-memory.md). With 8,192 strangers' bodies that never came, an application's question got 503.
Sixteen, from two addresses, took every turn for batches and large bodies.

**Cause.** Both are taken before anyone has proved who it is, so they were shared by address alone.

**Fix.** When there is no room, a newcomer takes the seat of the oldest stranger at the address that has most (`api/limit/quota.go`). A connection or a request
on which an enrolled application has proved itself is never taken. Likewise a stranger who has had a turn for two seconds gives it up to an address that waits and has fewer.

**Tests.** `TestStrangersCannotTakeEverySlot`, `TestStrangersCannotTakeEveryTurnForABatch`, `TestADoorHangsUpOnAStrangerToLetANewcomerIn` and `TestAnApplicationGetsItsShareOfAQuotaThatStrangersFill`. No test fills 16,384 real connections.

**Cost.** At a full node, a stranger's or a holder's connection may be closed with no reply. So may anyone's whose large body takes over two seconds to send, while others wait for a turn.

**Left.** An application is a stranger until its signature has been checked, so one that sends many requests at the same instant to a full node may have to send some again.
Strangers at dozens of addresses can still make a batch wait past its eight seconds. An enrolled application with several addresses can still fill a node.
