# VAGUE1: a vague figure is paid under the date of another event

Found by a tester of vague reports. A closure of 2 January had been paid, and one site still told of it as "53 hours, in January". A second site falsely gave 53 hours for a short closure on the 9th, and a third gave its true 31. The claim was paid again, as a loss of the 9th.
Under `combine: largest`, no site had to lie (VAGUE2): two said "53 hours, this year", and three said 31 hours on a day within the cover.

**Cause.** The sum and the beginning were ranked apart, so different sites could vouch for each. That is harmless only while all the sites' times are close.

**Fix.** If any site is vague, a payment has the time of the sites whose own words earn it, and those must be a quorum. This replaced the rule for undated sites under `combine`.

**Cost.** Beside a vague site, a combined figure that fewer than a quorum of sites would earn alone is unresolved. That can happen with a bracket, or with `smallest`.

**Tests.** `TestAVagueSiteAndAFalseOneGetNoLossPaidTwice` and `TestNoFigureIsPaidUnderTheDateOfOtherSites`.
