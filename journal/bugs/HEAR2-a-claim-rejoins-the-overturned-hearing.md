# HEAR2: a repeated claim was paid from the overturned hearing

A tester of hearings won an appeal on corrected pages, and claimed again within `max_age`. It was paid, with no page fetched.

**Cause.** An appeal left the first hearing shared.

**Fix.** A policy keeps the height of the last appeal that lowered an award, and its claims join no hearing from before that.

**Test.** `TestAnOverturnOutdatesWhatWasReadBefore`.

**Cost.** One number for such a policy, and a hearing.
