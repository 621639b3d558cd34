# G6: the link that the demo prints led nowhere

**Found by** an independent review of the commands and their guides.

**How it showed.** It opened "Not found".

**The cause.** It lacked the route `#/claims/`.

**The fix.** It has it.

**The test.** `TestTheDemosLinkLeadsNowhere` follows the link in Chromium.

**What it cost.** Nothing.
