# Contracts: small, typed, and the same on every node

**Problem.** Every node runs a stranger's template on a stranger's input, 2,500 times a second, and one differing byte,
even in an error, splits the network. Figures are from one core of a busy shared Xeon, one run each; the first table is
`go test -bench . ./internal/contract` over the four examples, and the comparisons were one-off benchmarks.

| Parse | Bind | Ask | Brief | ParseAnswer | Award | Compare | Settle |
|---|---|---|---|---|---|---|---|
| 2.3–3.2 ms | 3.6–9.8 µs | 0.6 µs | 8–10 µs | 0.8–2.0 µs | 0.3–2.3 µs | 0.7–5.2 µs | 2.0 µs |

The slow end of Award and Compare is `flight_delay`, whose award is a loop. A policy keeps 380 to 700 bytes, and a question 144.

**Objects are CEL structs over slices, not maps.** A misspelt field is then a type error, and there is no iteration order
to leak. It also enforces `unchecked`: the field is missing from the type, so `[answer][0].summary` fails just as
`answer.summary` does, which a search for the name in the syntax tree would have missed.

**JSON is checked by the standard library and read by shape.** Decoding a port answer into a map and encoding it again took
3.8 µs, before any checking. `json.Valid` and a walk led by the shape take 1.8 µs for everything, and can refuse a repeated key.

**Cost is bounded before it runs, and metered only where it can compound.** Metering took the port award from 0.43 to
0.84 µs and the flight award from 2.2 to 3.7 µs. So an expression with at most one loop and no `join` relies on the
estimate alone. The estimate is not enough by itself either: it cannot see inside a comparison of objects or nested
lists, so those are refused, as is any function not on a short list. One wrong guess: that CEL's estimator knew the
length of `string(text)`. It called it unbounded, and a test of everyday expressions now guards against such refusals.

**Errors are reworded.** Run-time errors are stored in results, and a library's text may change or print a map. Six
fixed phrases stand for them all, pinned by a test.

**Forgive style, never guess.** `"53 hrs"` is read; `"over 48"`, `"40-50"` and an unlisted synonym are refused. Asking a
model again costs seconds, and a misread number is a wrong vote. Criteria are checked even when two texts are equal,
since both may fall short.

**Not protected.** Nodes must run the same build: normalising uses Go's Unicode tables, and sites the public suffix list.
`settle` may read a field that has only a tolerance, which `lint` warns of but does not refuse.
