# V30: a claim was read in another application's name, and waited behind that one's older work

**Found by** someone whom the record does not name.

**How it showed.** A payer's older hearings took all of its turns at a site. Another application had a claim on its newest hearing. None of that claim's pages was ever asked for in the claimant's name,
so it stood behind all of the payer's retries, which is excused for up to twelve hours. A sponsor was no help. Any application could do the same to another's own contract, by asking on its subject just before it.

**Cause.** A seat queued all of a hearing's fetches and readings under the owner of the contract that called it. [M38](M38-a-payer-has-itself-held.md) added one more name, but only for a site's `Retry-After`,
only for the first application to join, and only for seats that were called afterward.

**Fix.** A hearing keeps the name of every application that has waited on it, and seats that are at work are told of each new one. Its work stands in the queue of each, and takes the first turn that comes.
A fetch that finds no turn at a site in one name is tried in the next.

**Tests.** `TestAPayersOlderWorkHoldsUpNoGuestOfItsHearing`, in `internal/judge`, and `TestSeatsThatAreAtWorkLearnOfAGuest`, in `internal/hall`. Neither runs a site's real line, or real validators.

**Cost.** A claim on another's contract now uses its own application's turns too, and counts when a node decides whom to refuse. A hearing's saved state has a list of names, where it had one.

A holder with no sponsor still has only its payer's name ([M10](M10-a-payer-shuts-out-its-claimants.md)).

An independent review tried one seat with up to 300 guests, at a site that put them off. The names are tried one after another, so the last of 300 had its pages after 30 s, at a tenth of a second for each try.
The work of a whole turn of the names grows as the cube of their number, and was half a second for those. A guest that never finds a turn keeps the seat waiting, as [a payer that crowds a site](V18-a-site-passed-for-a-line.md) can.

## Thousands of guests

Nothing bounds a hearing's guests but the number of applications that have been enrolled. One try of a seat's three pages took 1.8 ms with 300 guests and 153 ms with 3,000, and the whole judge waits for it.
The fetch's list of names, the search for a lane, the dropping of empty lanes and the choice of the next each went through all the guests once for each guest.

**Fix.** The names are a set, lanes are found by name, only those that have drained are looked at for dropping, and the next is taken from a heap (`judge/queue.go`). Spent tickets go all at once when no job is queued. Jobs start in the same order as before.
One try now takes under 5 ms with 3,000, on a crowded machine. It still gives every guest a ticket, so a whole turn of the names grows as the square of their number.

**Test.** `TestPassingAFetchOnCostsNoMoreThanItsGuests`, in `internal/judge`.
