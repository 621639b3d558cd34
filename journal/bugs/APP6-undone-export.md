# APP6: `export` and `explain` gave an undone result

**Found by** a tester of the clients.

**How it showed.** After a recovery, two liars of seven served the old file.

**Cause.** Only its id was compared with the result that witnesses had borne out.

**Fix.** Its `record_digest` and `ended_at` must match too.

**Tests.** `TestAnExportIsOfTheResultThatStands`.

**Cost.** None.
