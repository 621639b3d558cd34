# JURY3: with one validator down, a divided count waits out its patience and never reads the settled pages

**Open. Found by** a tester of hearings.

**It takes** an ordinary fault.

**Steps.** One validator of four is down. A claim of 53 hours is accepted against a threshold of 48. The story becomes 60 hours, and the payer appeals. One validator gets the old copy for about 22 s.

**Expected.** 5,000 is paid. Every seat found that owed, in every reading, and the three that are up are enough.

**Got.** two readings, and then no page is fetched for the rest of the patience. The claim ends undetermined, with 12 rounds unused. Later claims wait behind it. K28 needs an outage that stops the count. Here one more reading would pass.

**Cause.** `doesWithoutTheAway` in `steering/repeats.go` keeps the last reading for the return of absent seats. If they stay away, `outOfPatience` in `steering/waiting.go` gives up without making it. By reading, a first hearing does the same after four readings. V11 mended only the path for withheld votes.

**A cure that has not been tried.** Make the kept reading before giving up. Better, read again at growing pauses while those present could reach the bar. That costs a few readings.

**Runs.** 3 of 3. In the control the old copy lasts for one reading, and the claim is paid.

**Test.** `scripts/check-bugs JURY3` is expected to show it.
