# V36: a divided count did not wait for the seat that would have had it read again

**Found by** an independent review of the fixes of [X16](X16-one-seat-sees-a-correction.md) and [V33](V33-a-working-seat-was-not-let-finish.md).

**How it showed.** An independent review attacked the fixes of [X16](X16-one-seat-sees-a-correction.md) and [V33](V33-a-working-seat-was-not-let-finish.md), and found this older bug. Of seven validators two lied, a reading took 15 s, and a correction divided the honest.
With one of those away for 60 s or 100 s of a patience of two minutes, a clear claim ended undetermined after one reading of twelve. One reason blamed the sources, which were never down.

**Cause.** A count that liars keep short is read again only once as many seats have revealed as its bar. But a seat that was at work was waited for only if it could have made the count pass.
So the hearing was parked under it at every try, if the liars said that the pages were down, and given up under it if they withheld.

**Fix.** Seats that could bring the reveals up to the bar are let finish. And they count toward it when a divided count is about to be given up (`steering/waiting.go`, `steering/repeats.go`).

**Test.** `TestADividedCountWaitsForTheSeatThatWouldHaveItReadAgain`, in `internal/hall`, fails without the fix for each of three conducts of the liars.

**Cost.** A count that cannot pass may wait out a last chance for such a seat, and be read again, before it ends. That was not measured.
