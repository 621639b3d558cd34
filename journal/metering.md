# Metering expressions

**The problem.** An independent review ran every node out of memory with three API calls. Its template had one loop, and a text that
doubled at each of fifteen calls of `strings.quote`. We had trusted cel-go's cost estimate to refuse such a thing, and had turned its
run-time limit on only for expressions with several loops or a `join`, because that limit is slow. The same review found that a contract could
hold 24 times the memory that it was charged for.

## What we considered

| option | why, or why not |
|---|---|
| cel-go's `CostLimit` on every expression | It charges for a call after the call has run. A limit that is the same for all also says nothing of the price: a template that fooled the estimate would still be charged microseconds for milliseconds. Not measured again. |
| Mend the estimate, and go on trusting it | One wrong estimate would stop the network again. |
| An evaluator of our own | Exact, but it is a second CEL to keep right. Not built. |
| **Our own estimate, and a meter whose limit is that estimate** | Chosen. The price is the limit, so a wrong estimate fails one question, and the price stays true. |

The meter is a decorator on cel-go's plan, at two kinds of place: each turn of a loop, and each text or list that a function is about to read.
`FuzzEstimate` looks for an accepted expression that runs out of steps within its declared sizes. `TestTheMeterStopsWhatTheEstimateMissed`
gives expressions values larger than they were priced for.

An award runs once for each different answer, and an author's own sites can make every seat's answer differ. So what an award costs beyond
20 µs is charged 400 times, and a predicate's excess 6,400 times.

## Memory

Params used to be kept as CEL values, with a slot for every field of every object, given or not. They are now packed bytes, and an expression
unpacks the fields that it reads. `TestSizesAreTrue` compares each `Size` with the heap.

| | held | charged |
|---|---|---|
| the terms of a port policy with three sites | 104 bytes, so 104 MB for a million | 118 |
| one claim on it | 127 bytes | 155 |
| 16 kB of params that are all defaults, the review's worst case | 5.9 kB | 6.3 kB |
| the template `port_closure` | 92 kB | 286 kB |
| a template that is all expressions | 2.7 MB | 5.6 MB |

## What it costs

`go test ./internal/contract -bench Examples`, once each on a shared machine, so take these as rough. Before, an award took 0.3 µs for `port_closure`
and 1.7 µs for `flight_delay`. Now a whole ruling, with unpacking, metering and the cover, takes 0.9 and 3.6 µs. A subject takes 13 µs.

## Wrong guesses

- The first price for a turn of a loop counted only its operations. A flood test then let 631 costly questions through where it allows 500, so a turn now costs four steps more.
- The first `Size` of a template allowed 64 kB for each CEL environment, and said 510 kB of one that holds 83 kB.

## A note for cel-go

These were seen with v0.33.4.

1. **The cost estimate can be far too low.** For `l.all(s, f(true ? s.big : s.no))`, where the estimator is told that `big` has up to 8,000
   characters and `no` has none, `s.big` is taken to be as short as `s.no`. With `f` as fifteen nested calls of `strings.quote`, the
   estimate is under 20,000, and the text that is built is over 200 MB. From reading `common/cost/estimator.go`, the cause is that `costSelect` makes a field's
   path by `append(targetPath, name)`. A loop variable's path has spare capacity, so sibling fields share one array, and the last name wins. Clipping
   the slice first should mend it. `doubling` in
   `internal/contract/expr_meter_test.go` writes the expression.
2. **Some calls that read a whole text are estimated as one step:** `size`, `int` and `double` of a string. The size of `string(x)` is not estimated at all.
