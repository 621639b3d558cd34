# M30: one claim that could not be taken stopped a watch for every policy after it

**Found by** an attack on the fix of [M13](M13-recipes.md).

**How it showed.** An earthquake policy's cover began just after a strong shock, and ran to `9999-12-31T23:59:59.999Z`. No policy after it in the watch got a claim, though the shock was covered for them.

**Cause.** The look behind the shock ([M13](M13-recipes.md)) rounded that end up to the year 10000, and its args were refused. A pass took every refusal to mean that there was no room yet, and tried the same policy every second.
Args that left no room for two more did the same.

**Fix.** A look behind goes no further than 30 days from the finding. A pass goes on past a claim that is refused as invalid, since waiting cannot mend that.

A watch whose args left no room still could not look behind, and did not say so. It is now refused when it is made, with the bytes that it is over.

**Tests.** `TestALookBehindHoldsUpNoOtherPolicy` and `TestAWatchThatCouldNotLookBehindIsRefused`, in `internal/hall`. The first had a case with no room, which can no longer be staged. It now has one with just enough, which is paid.
No known input still makes a watch's claim invalid, so no test reaches that part of the pass.

**Cost.** On a template that looks behind, a watch's args have about 60 bytes less than 8 kB.
