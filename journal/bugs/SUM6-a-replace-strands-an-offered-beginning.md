# SUM6: after a `replace`, an incident that an offered edition had paid could never lend its terms

Found by `TestHindsight`, in one of 12,000 new lives.

**How it showed.** A first part was paid under an offered edition. Both sides then agreed to replace all editions. A later part, which came after the cover, was `outside_cover` however often the first was claimed.

**Cause.** Only an old edition could confirm an offered beginning, and a `replace` leaves none.

**Fix.** The agreed edition confirms it too.

**Test.** `TestAnAgreedEditionConfirmsAnOfferedBeginning`.
