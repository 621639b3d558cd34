# A site's rate

**The problem.** A stress test found that a small network carries two questions a second on an operator's defaults, and that it counted the waits as failed fetches. The lab had lifted the rate to a million, and so never showed it.

| option | why not |
|---|---|
| a higher default | 400 validators already send a stranger's site 800 requests a second |
| speed up until the site says 429 | many sites slow down or block instead, and validators would each find another rate |
| a rate in the template | its author does not own the site |
| only `hosts`, as before | every operator must agree with every site |

**So the site says it, by `Crawl-delay`.** Only its owner can write that file, and all validators read it anyway.

- **The ceiling is 250 a second.** At the peak a validator asks each of three sites for about 100, and has the processors for about 280 in all.
- **A grant is for its host,** since hosts of one domain may have different owners. The ceiling is for the domain, since new hosts cost nothing.
- **A longer delay is heeded down to one request a second.** Sites state 10 or 30 seconds for search engines. Taken at its word, that would put a page and its style sheets beyond a hearing's time.
- **A delay of 0 grants nothing.** Whoever wrote it did not mean 100,000 requests a second.

Most templates take their sites as params, so publishing one can only give the figures for a site that grants nothing and one that grants all. A policy names its sites, so a node reads their files and says what each can carry.
Both figures assume 20 seats a subject, and that all operators have the same settings.
