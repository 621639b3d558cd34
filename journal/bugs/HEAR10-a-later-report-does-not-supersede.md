# HEAR10: a lost denial voided a true claim of the same day

A tester of hearings had a claim denied, and the sites then replaced their articles with reports that pay. The next claim ended undetermined.

**Cause.** A remembered article was dated by the end of the day on which it was read.

**Fix.** It has the time of its hearing.

**Test.** `TestAReportOfTheSameDaySupersedesALostDenial`.

**Cost.** Policies that were denied in different blocks share no later hearing while they recall those articles.
