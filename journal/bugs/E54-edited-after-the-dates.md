# E54: an article that was edited after the dates was never read

**Found by** an independent tester of the clients and connectors.

**How it showed.** Under `port_reports`, a sitemap gave a correction's `lastmod` as two weeks after the template's dates. No validator fetched it, and the old report was paid. Where the only report had been edited, a true claim was denied.

**Cause.** A sitemap's `lastmod` and Atom's `updated` were taken for the day of publication. They say only that it was no later.

**Fix.** An entry that was changed after the dates counts as having no date. So it is fetched, and its page says when it was published.

**Test.** `TestACorrectionThatWasEditedAfterTheDatesIsRead`, in `internal/judge/runner`.

**Cost.** A late claim reads more pages. Its site is unavailable if such a page has no date of its own, or if there are more of them on the subject than a validator will read.

## Found by an independent tester of the fix

**What got past it.** A page whose only date was "Updated", after the template's dates, was taken to be published then, and was silent. That gave a wrong payment, and a wrong denial.

**Fix.** Such a page may have been published at any earlier time, so its site is unavailable. [E55](E55-a-stray-date.md) has the rule, the test, and what is still open.
