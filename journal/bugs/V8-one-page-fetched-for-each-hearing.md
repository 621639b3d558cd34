# V8: claims on one page piled up behind its site's rate

**Found by** a failure in CI.

**How it showed.** `TestARollingUpgradeSwitchesTheRulesAtAnEpoch` ran out of its four minutes once in CI. Run again and again on a busy machine, it usually had a median wait of 3 s,
but in 16 runs of 50 the claims piled up, to a median of 7 to 68 s, and two ran out of time. Blocks came at their usual pace. A validator had a hundred fetches of the same three pages waiting for their sites.

**Cause.** A hearing shares only a fetch that began after it was called, and a fetch had begun as soon as it joined the site's line. So seven claims a second on one page wanted seven requests a second,
of a site that is sent two. The fix of [E15](E15-site-rate.md) made them wait in that line, where they were served nearly at random, so that no two validators finished the same hearings.
The lab lifts the rate, so no scenario showed it. An operator's node has it by default.

**Fix.** An application's reads of one page share a request until it is sent. Each still gets a page that was asked for after its hearing was called.

**Tests.** `TestReadsThatWaitForASiteShareOneRequest`, which lost 131 of its 200 reads before, and `TestAReadSharesNoRequestThatWasSentBeforeIt`. The test of the upgrade is as it was.

**Cost.** None was seen. Sites get fewer requests.

**Afterward.** That test passed 43 times of 43 on a busier machine, with no median over 3 s. An attack on the fix found more at the default rate: [V12](V12-a-sites-line.md) and [V13](V13-a-sites-rate-used-up-patience.md).
