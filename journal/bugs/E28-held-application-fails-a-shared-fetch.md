# E28: an application that a site held failed another's hearing

**Found by** someone whom the record does not name.

**How it showed.** A stranger had two sites hold it for a day, and then asked for the same pages as an insurer. The seat gave no vote in the insurer's hearing.

**Cause.** Since [E21](E21-retry-after-holds-all.md) a hold may be on one application. But hearings share a fetch, which was sent in the name of whichever had its turn first.

**Fix.** A fetch that is asked to wait is tried once in the name of each other application that wants it, before it rests or fails.

**Test.** `TestAHeldApplicationFailsNoFetchThatItShares`, in `internal/judge/runner`.

**Cost.** A held application can read a page that another fetches. If the site itself refuses the address, that is held for all, so it is not asked again.

## Found in attacking the fix

Only the last application's wait decided whether a fetch rested or failed. So if the insurer had to wait a second, and a stranger after it for a day, the fetch failed for both.
The wait that ends first now decides: `TestAnothersLongHoldFailsNoFetchThatNeedOnlyRest`, in `internal/judge`.

A second attack found the same mistake with the workers that parse pages, which applications also share by turns. A fetch that found none free in a stranger's name failed for the insurer too.
It is now passed on like one that is held: `TestAnothersWantOfWorkersFailsNoFetchThatItShares`. The insurer still waits while the stranger's try does, for up to 15 s, or 45 s for a PDF.
