# LEFT2: a claim is paid over a correction that only a later edition had read

**Found by** a review of what earlier fixes had left.

**How it showed.** A move describes one answer field otherwise. A claim under the new edition reads a correction from 55 hours to 10. The corrections go behind a paywall, and the same claim under the old edition is paid 1,000.

**Cause.** Since [EVID2](EVID2-a-correction-binds-one-edition.md), what spoke only to a later edition's own prompt, fields, selectors or dates may say nothing to an earlier one. That holds even if the page's text has changed.

**Fix.** That of [LEFT1](LEFT1-a-hushed-retraction-is-paid-over.md). Which edition read an article no longer matters.

**Tests.** `TestACorrectionThatALaterEditionReadBindsOnceItIsHushed` and `TestALateDenialBindsAnEarlierEditionOnceItIsHushed`.
