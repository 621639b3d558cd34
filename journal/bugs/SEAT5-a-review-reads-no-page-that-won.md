# SEAT5: a twin's own pages fall silent, and it is paid over the correction

A tester of hearings claimed one closure by its own page, and again by the page `latest`. The first was corrected and lost an appeal. `latest` had no news, and the review paid the twin.

**Cause, fix and test** are those of [SEAT4](SEAT4-empty-claims-put-off-a-review.md).

A review still reads only its own named pages. If a quorum of those go on giving the old report, it is upheld, as a new claim on them would be paid.
