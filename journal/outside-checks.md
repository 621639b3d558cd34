# Runs of the outside check

Earlier reviews wrote checkers that were not kept. This one is: [`scripts/check-promises`](../promises/check/README.md) holds a record of clients against
[the promises](../promises/PROMISES.md), while real validators fail under load. Each run is on a new seed, and is listed here whether it passed or not.

CI runs only its self-test, and on a saved record. With a new record each time, a taken port or a slow machine could have failed it.
