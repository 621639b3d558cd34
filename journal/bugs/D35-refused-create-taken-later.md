# D35: policies that got 422 could be made later

**Found by** an attack on the fix of [D8](D8-refused-then-taken.md).

**How it showed.** In an attack on the fix of [D8](D8-refused-then-taken.md), a request for many policies was refused as too costly. Its sender made half of them, and a validator then carried the first request, which made the rest.
Likewise a policy that had no room for its watch was made once another watch had stopped.

**Cause.** The books took every 422 of a create to follow from its own bytes, and so did not remember it. These two depended on what else had been made.

**Fix.** A request costs no less once part of it has been made, so the first refusal does follow from its bytes. To remember it would have had every witness put a quarter of a second's work on the log.
The second is remembered like any other.

**Tests.** `TestACreateThatWasTooCostlyStaysRefused` and `TestACreateWithNoRoomToWatchStaysRefused`.

**Cost.** A request with some new policies pays again for those in it that are made already, and the limit now counts its last policy too.

## Found in attacking the fix

A contract that a request repeats is priced by its stored size, and that shrinks when its watch stops. A request that was just too costly could then be taken.
That refusal is now remembered if the request repeats a contract, which puts its work on the log once (`TestACreateThatWasTooCostlyStaysRefusedWhenItsContractsShrink`).
