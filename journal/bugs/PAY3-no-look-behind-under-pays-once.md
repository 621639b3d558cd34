# PAY3: under `pays: once`, a watch never looked behind a stronger incident

**Found by** a tester of payments. A 7.0 before the cover hid a covered 6.5, and nothing was claimed.

**Cause.** `Template.Beginning` is 0 unless a template pays by the incident. An appeal on a feed, and the schedule after the cover, made the same mistake.

**Fix.** All three use the answer's span. The first test of the appeal passed without the fix: it takes a correction behind the later shock to show the fault.

**Test.** `TestAWatchLooksBehindOnAPolicyThatPaysOnce` and `TestAnAppealSeesACorrectionBehindALaterShockHoweverAPolicyPays`, in `internal/hall`.

**Cost.** Some idle claims.
