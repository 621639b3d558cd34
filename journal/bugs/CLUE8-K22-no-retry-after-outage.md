# CLUE8: a true claim that met an outage is lost when the cover ends (K22)

**Open. Found by** a tester who followed the leads of a review.

**It takes** an ordinary fault

**How it shows.** A template has no `incident`. A true claim is made in cover while the sites give 503, and ends undetermined as a `fault`. The cover ends, and the sites return. A retry should pay 5,000. `questions retry` refuses, with exit 4. A new claim is denied as `outside_cover`. Only the end of cover was run, and not a change of terms or of day.

**Cause.** `mayRetry` in `internal/api/retry_plan.go` must refuse, since a retry is only a new question with a new time.

**A cure that has not been tried.** Judge a retry as of the first asking. The log must then know which claim it retries.

**Runs.** It showed in 2 of 2. The control passed.

**Test.** `scripts/check-bugs CLUE8` is expected to show it.
