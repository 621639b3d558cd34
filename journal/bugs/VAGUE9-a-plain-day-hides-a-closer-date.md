# VAGUE9: a follow-up that gives a plain day hides a closer date

**Open. Found by** a tester of vague reports.

**How it shows.** A closure begins on the cover's first day, and the first articles give its hour or its place. Follow-ups give only the day. That is 50 hours, part of which is before the cover, so the claim is unresolved. Nothing is paid or denied wrongly.

**Cause.** A plain day is not vague, so the follow-up supersedes the first article, which is never read.

**What was tried.** Nothing yet. To treat every plain day as vague would mend it, but seats would then read the older articles of most stories.

**Test.** `TestAPlainDayHidesNoCloserDate` is expected to fail.
