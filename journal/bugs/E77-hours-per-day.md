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

**Left.** A fourth tester got past that with "hours; not days" and "closure in hours, even if reported in days", and true claims were denied. Words are not split at a semicolon, and the last still settle the unit.
`TestAUnitThatNamesTwoTimesIsNotTakenForTheWrongOne` is expected to fail. To refuse every unit that names two times should mend it, and was not tried.
