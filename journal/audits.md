# Audits, limited tokens, timesheets and status

A trial as an insurer found that a month of 6,670 payments had no proof of being complete, and that a `read` token saw the whole book. Validators had only a lifetime count of tokens, on their own word, and no command showed who was up.
The first three were built in the work that was [set aside](set-aside.md). Figures that are marked *then* come from that build.

## Proving that a period is complete

Each result already named its owner's previous one. That proves the middle of a period, and the nearest result on each side proves an edge.
But nothing showed that *no* result followed, so an exporter could drop the last payments of a month that had just ended.

| option | why, or why not |
|---|---|
| every result up to a sealed total, which counts them | It shows other owners' results. |
| a leaf for each owner in every seal | Every block pays for it. |
| wait for the owner's next result, or ask a dummy question | A quiet book never closes, and a `read` token cannot ask. |
| a third of the nodes' word | It cannot be checked offline. |
| **a request whose receipt names the period and the owner's last result** | It costs nothing until it is used, and changes no state. |

The period first had key 19 in a statement, which an open question's owner has since taken. Both fields compiled, and every audit got 503. The period now has key 20.

A bundle of a million results *then* took 118 s to write and 122 s to verify, in one run. That is twenty times what its hashes cost, and it has not been tuned.

## A limit on a token

The limit is checked in the one function that every list, stream and read asks. A limited key is refused at any route that is not on a list, so a new route is closed to it.
A shortcut lets an owner see its own questions with no look at the policy. That shortcut must heed the limit too: without the check, a token for 10 claims read 2,002.

Such a reader cannot prove that it has seen everything. That would take a chain for each template and prefix, which every result would pay for.
A signed write with such a key gets 503, with the reason, and not 403. The node refuses it before the log, so that a repeated question can show it nothing, and a refusal of that kind has no proof.

## Timesheets

Counting from vote records was the first idea, but those expire, a wiped node may lack them, and a shared hearing is in many of them.

| option | cost to an ordinary hearing |
|---|---|
| add to a counter for every seat, as it was *then* | a second pass over its seats |
| take everything from the standings, at each month's end | nothing, but they do not tell a dissent from an absence |
| **take agreeing votes from the standings, and count only the other seats** | one branch for each seat, on a value that is already at hand |

A row on the shelf for each dissent would let liars make every node write, so a ring keeps the latest 100.

Tokens could have been trimmed to a ceiling, as an application's bill is. But a validator that inflates its reports then gains up to that ceiling. With the middle rate of the *others*, its own report has no effect.
The price is that a dearer model earns no more, and that a vote on data earns as much as a fresh reading.

We first left out the split by application, since it seemed to need a new pass over every seat. But each application's meter already noted who was called for it, and what each had reported. So `bills` costs one more addition for a seat, and one row on the shelf for an application's month.
It counts seats as they are called, so its sums are higher than the timesheet's, which has only votes and absences.

## Each peer's release

A release could travel in each validator's reports of health, but then every node would store and agree on what only an operator reads. So a node calls its peers when someone asks.
Anyone may ask, so a node keeps the answers for 0.15 s for each member. Strangers who ask every node without pause then cost each node under seven calls a second, whatever the network's size.
