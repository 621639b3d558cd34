# Audits, limited tokens and timesheets

A trial as an insurer found that a month of 6,670 payments had no proof, a `read` token saw the whole book, and validators had only a lifetime
count of tokens, on their own word. One with an inflating model showed 16 times the others'.

## Proving that a period is complete

Each result already named its owner's one before. That proves the middle of a period, and the nearest result on each side proves an edge.
But nothing showed that *no* result followed, so an exporter could drop the last payments of a month that had just ended.

| option | why not |
|---|---|
| every result up to a sealed total, which counts them | it shows other owners' results |
| a leaf for each owner in every seal | every block pays for it |
| wait for the owner's next result, or ask a dummy question | a quiet book never closes, and a `read` token cannot ask |
| a third of the nodes' word | it cannot be checked offline |
| **a request whose receipt names the period and the owner's last result** | chosen: it costs nothing until used, and changes no state |

The rest is the SDKs' `stream`, which already moves past a node that skips. Results of rules 1 have the same chain, so a bundle spans upgrades.
Lines first held whole questions. They now hold nine fixed fields and the proof, which three languages write to the byte, and which no new field of a question can spoil.

| results, read from the archive by four validators on a busy machine | `audit` | `verify` | file | memory |
|---|---|---|---|---|
| 5,000 | 1.3 and 1.7 s | 1.0 s | 7 MB | 111 MB |
| 1,000,000 | 118 s, with 81 s of CPU | 122 s, with 95 s of CPU | 1.3 GB | 140 MB |

The program takes 82 MB to print its version. The million ran once, and came to exactly 200 times its first sweep. A result needs about 13 hashes, or some 5 µs,
so `verify` is twenty times from that floor. It reads strict JSON on one core, and was not tuned.

## A limit on a token

The limit is checked in the one function that every list, stream and read asks. A limited key is refused at any route that is not on a list, so a new route is closed to it.
Such a reader cannot prove completeness. That would take a chain for each template and prefix, which every result would pay for.

## Timesheets

Counting from vote records was the first idea, but those expire, a wiped node may lack them, and a shared hearing is in many. Steering already looks at each decided hearing
once, so it adds to three counters for each seat, in the replicated state. Unlike its own marks, these count every dissent, also on one subject.
A row on the shelf for each dissent would let liars make every node write, so a ring keeps the latest 100.

| at the peak among 40, by turns, on a busy machine | without | with |
|---|---|---|
| serial µs a question | 77, 82, 85 | 90, 73, 85 |
| allocations a question | 112.7, 112.7, 112.9 | 112.7, 113.2, 112.9 |

The difference is within the noise. The counting got no sample of a profile in which the hall got 947, and the log's bytes are the same.

Tokens could have been trimmed to a ceiling, as an application's bill is. But an inflater then gains up to that ceiling. With the middle rate of all, it can still move that by one place.
With the middle rate of the *others*, its own report has no effect. The price is that a dearer model earns no more, and that a vote from a remembered page earns as much as a fresh reading.

## The desk, when the log has halted

Who is absent comes from the log, so with three of seven stopped the desk said that all seven served. A node whose log stands still now calls each validator when someone asks, at most once in five seconds.
