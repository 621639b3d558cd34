# H1: claims behind a parked appeal filled the hall, and none ever ended

**Found by** two independent reviews, one of the kernel and one of contracts and money.

Also M1. An appeal was parked because its sites were down, and later claims on its policy were accepted and waited behind it in memory. Once they
filled the application's room, the appeal was never resumed, even past its patience. Nobody had to lie. An application that kept itself full also kept
parked another's question that shared its hearing.

**Cause.** Resuming needed room that only the resumed hearing could free, and asked only about its first question.

**Fix.** Nothing in memory now waits for anything on disk. When a docket's head is parked, in a long window or in quarantine, the docket is *stalled*, and all
behind it goes to the shelf (`kernel/shelf_dockets.go`). So room frees itself. While a parked hearing waits for memory, its application's new questions
are refused, and cannot take it. A shared hearing stands in the line of each application on it ([V2](V2-one-line-for-all.md)).

**Tests.** `TestClaimsBehindAParkedAppealNeverEnd`, `TestAParkedAppealIsNeverResumedOnceThoseBehindItFillTheHall` and `TestAFullApplicationKeepsAnothersQuestionParked`, in `internal/hall`.
The story `quarantine.txt` now counts two questions on disk for one, since an accepted answer in quarantine goes there too.

**Cost.** Answers behind a parked question are written to disk and read back. The checkpoint's format changed.
