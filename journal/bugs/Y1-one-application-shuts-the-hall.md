# Y1: one application shut the hall to all others, even once it was suspended

**Found by** an independent review of payments, waiting and restarts.

It parked one hearing of 5,000 questions, filled its four fifths with answers behind a page that stayed down, and let the hearing come back. It then had more than
`max_open`, and every other application was refused with "it has 0 questions open".

**Cause.** A parked hearing came back whole if there was room for one question. Answers behind a parked question stayed in memory. Every application's limit shrank to nothing with the room left.

**Fix.** Those answers go to disk ([H1](H1-claims-behind-a-parked-appeal.md)). A hearing comes back only when the application's questions on it fit, or it has no others in memory (`Books.Fits`).
A further fifth of `max_open` is divided among all applications, whatever the others hold.

**Test.** `TestOneApplicationShutsTheHallToAllOthers`, in `internal/hall`. On four real validators, the review's script now has the other application's question taken at once, and accepted.

**Cost.** Memory can pass `max_open` by that fifth. It can pass it by more for a while: an application's questions come back in another's turn, if they share a hearing, up to twice `max_open`.
Past that they come one hearing at a time ([H31](H31-a-full-neighbour-stops-a-line.md)).
