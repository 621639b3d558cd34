# Events and webhooks

**An event's id comes from the log,** so it is the same at every node, and a reader can move between them. A result's is its seq. Any other is the seq of the last result
before it, its height, and its place in that block. One cursor thus orders both kinds.

**Only results are proved.** Sealing every step would add leaves to every block for news that nobody should pay on.

**Webhooks go in a lane for each contract.** One at a time, 30,000 events to a handler that takes 50 ms need 25 minutes. Order matters only within a contract,
so 64 are posted side by side, and they took 24.5 s (`go test ./internal/api/webhook -bench AStory`; the floor is 23.4 s).

**A webhook stores one number,** the event through which all is delivered, and runs at most 1,024 ahead of it. A restart may repeat those, which
"at least once" allows. In return a node writes nothing for each delivery, and a replay only moves that number back.
The price is that an event which the receiver always refuses holds up the others in the end. `webhook list` names it, and a replay from its id skips it.
