# CLUE10: a first page of data, or a renamed field, denies a true claim (E89, E51)

**Open. Found by** a tester who followed the leads of a review.

**It takes** plain use

**How it shows.** A template adds up closures and pays over 48 hours. It has no `whole`, and is published. Three feeds give `"page": 1` with 3 hours, and have 53 more on page 2. The claim should be paid or unresolved. It is final and denied, with 3 hours. So is a claim whose feeds rename one optional field to the name of another. Only the first case decides the exit code. A renamed inner list was not run.

**Cause.** `checkWhole` in `internal/web/selector/whole.go` takes a reply with no sign of a next page for all of the data.

**A cure that has not been tried.** Require `whole` on a source that adds up rows or shows silence. Such templates must then say more.

**Runs.** It showed in 2 of 2. The control passed.

**Test.** `scripts/check-bugs CLUE10` is expected to show it.
