# A signed request has one meaning

Three bugs had one cause: [WIRE12](bugs/WIRE12-a-consent-rewrites-a-policy.md), [WIRE11](bugs/WIRE11-a-one-off-with-two-meanings.md) and [WIRE1](bugs/WIRE1-one-claim-stops-python.md). A body was read by several parsers, and its sender could make them disagree.

## What we chose

`strictjson.Check` refuses repeated members, text that is not Unicode, numbers out of range and deep nesting. `strictjson.CheckNames` refuses a name that Go would match in another case. The books run both on every body that has a Go type, and the first on args and metadata, whose names the template or nobody judges.

| option | why not, or why |
|---|---|
| Mend the three places | There are about twenty readers of bodies, and the next one would have the same hole. |
| Have the node rewrite each body in one spelling | The sender signs the bytes, and a liar can skip the node. |
| Check in `Request.Check` | That runs before the signature is verified, so a stranger could make every hall parse for nothing. |
| Write our own parser | `jsontext`, from which Go's next JSON package is made, already refuses repeated names and bad Unicode, with no allocation. |
| Work out each number, to see if it fits | One like `5e-324` is priced at 10 µs, and args hold 1,100 of them. So we judge a number by its spelling, and refuse a few that would fit, such as `1.5e308`. |

On one core of a busy AMD EPYC, with `go test ./internal/strictjson -bench Budget`:

| args | time | allocations |
|---|---|---|
| `{}` | 0.11 µs | 0 |
| three members, 54 bytes | 0.28 µs | 0 |
| 1,100 slow numbers, 7.7 kB | 70 µs | 0 |

A claim's signature is priced at 60 µs, so the usual claim costs under 1% more.

## What is sealed already

An SDK cannot refuse an old result, since its stream would then stop for good. We also did not have it imitate Go's decoder, which folds Unicode and merges repeated lists in odd ways. So a one-off with two meanings shows neither: its args become `@ambiguous`. Its outcome stays, since totals and filters must agree with the nodes.

An old claim on a policy keeps its args, as each parser reads them. Its payment does not rest on how the reader takes them. One oddity remains there: for `{"incident": "a", "incident": null}` the validators used `a`, and a parser shows null.

## How it was tested

`scripts/json-cases` makes random documents from hostile parts, and prints what each means to Go. The Python and TypeScript tests must give the same meaning to each that the reader takes, and get past the others.

## Wrong guesses

- The first rule refused a claim that rules 5 had taken, when its sender repeated it after the upgrade. That would have been a false "no", so a repeat is still acknowledged.
- The API's schema seemed to guard the writes that a node signs for a bearer. It too matches names in any case, so those bodies are checked as well.
