# E77: under `unit: hours per day`, "8 hours" was read as 0.333

**Found by** an independent tester of the clients and connectors.

**How it showed.** A model gave "8 hours" for a field in hours per day. The final answer was 0.333, and paid nothing of 1,000.

**Cause.** A time was converted to the unit's last word.

**Fix.** A unit of time after "per", "a", "each" or "every" is a period, and nothing is converted to it. If the unit has no other, or two that differ, a text with a unit of time is refused.

**Tests.** Rows of `TestQuantities`.

**Cost.** Under a unit such as "hours in the day", the model must give a bare number.

**What the fix caused,** as an independent tester found. Under "the closure's length in hours", "53 hours" was refused, since the "s" was taken for seconds. So was it under "length of the second closure in hours". Neither counts now, and "in hours" settles the unit. `TestQuantities` has rows for them.

That mend believed the first "in days" that it met, as another independent tester found. Under "closure in days of storm (hours)", "53 hours" became 2.2, and a true claim was denied. Now such words settle the unit only if they are its last,
where the last word settled it before this bug too. Otherwise two units that differ are refused, so under that one the model must give a bare number. `TestQuantities` has rows for it.

A third tester showed the same under "closure in hours, not in days". The last words now settle nothing in a unit that has a word such as "not" or "rather", so there too the model must give a bare number.

A fourth tester got past that with "hours; not days" and "closure in hours, even if reported in days", and true claims were denied. Each mend had tried to guess which of two times was meant.

**The rule now** guesses nothing. Beside its periods, a unit must name exactly one unit of time, and have no figure and no word such as "not" or "half". Otherwise a text with a unit is refused. If another word qualifies that time, as in "working days",
only the same unit is taken, since 48 hours are not two working days. `TestAUnitThatNamesTwoTimesIsNotTakenForTheWrongOne` and rows of `TestQuantities` show it.

**Cost.** The model must give a bare number under "length of the 7 day closure in hours", and under "the ship's hours" it may not say "2 days". Both were converted rightly before.
Under "consecutive hours" it may not say "3 days" either.

An independent tester of that rule found two older misreadings on real nodes, which denied true claims. "4.1 hours" were 245.99999999999997 minutes, and "40 hours" were 1.667 "days worked per week".
A conversion is now exact, and a word after the time qualifies it too. And "hours of outage" and "hours/day" now take "53 hours", which they refused. `TestQuantities` has rows for each.

The exact conversion took any number of digits, and another tester stalled an application's claims with one cell of 900,000. A number of over 40 characters is now not converted.
