# M30: one claim that could not be taken stopped a watch for every policy after it

**How it showed.** An earthquake policy's cover began just after a strong shock, and ran to `9999-12-31T23:59:59.999Z`. No policy after it in the watch got a claim, though the shock was covered for them.

**Cause.** The look behind the shock ([M13](M13-recipes.md)) rounded that end up to the year 10000, and its args were refused. A pass took every refusal to mean that there was no room yet, and tried the same policy every second.
Args that left no room for two more did the same.

**Fix.** A look behind goes no further than 30 days from the finding. A pass goes on past a claim that is refused as invalid, since waiting cannot mend that.

**Test.** `TestALookBehindHoldsUpNoOtherPolicy`, in `internal/hall`.

**Cost.** None.

**Left.** A watch whose args are within about 60 bytes of their limit of 8 kB cannot look behind, and does not say so.
