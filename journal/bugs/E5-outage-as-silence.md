# E5: a maintenance page or a consent wall was taken for silence

**Found by** an independent review of evidence.

**How it showed.** With a maintenance page in place of the feeds for 25 s, four real validators gave a valid claim a final no. In place of a correction or a primary site, it let other reports decide.

**Cause.** Any HTML was a list, an article that led elsewhere was silent, and a redirect to a 404 was a page that does not exist.

**Fix.** Silence must be shown. A page of HTML with no article's address is a list only if it says that a search found nothing, or repeats what was sought. A page that redirects elsewhere and reports nothing is unavailable. So is a listed article that is not there, or that has neither a date nor the template's words. The reader also knows the usual apologies and demands for consent, on short pages with no date. No list of those is complete, so the model may also answer `site_error`.

**Tests.** `TestOutageIsTakenForSilence`, `TestNoFaultChangesAVote`, and `TestFinalAnswers/maintenance` on four real validators.

**Cost, and what is left.** Each reading's instructions are about 25 tokens longer, and no capable model has been tried on them. A site that sends missing pages to its home page is unavailable where it was silent. So is a short status page with no date that says that a website is down, though that may be the very report. A 404 for a named page is still believed. For feeds with no entries, see [E17](E17-lists-that-hide.md).
