# E1: a lookalike host spoke for a trusted site, and was sent its key

**Found by** an independent review of evidence.

**How it showed.** An independent review linked `http://t%C4%B0mes.example/news/x`. Four real validators paid a claimant on its own pages. The same trick got an operator's key, and shut off the true site with one `Retry-After`.

**Cause.** `strings.ToLower` makes a plain i of U+0130. The HTTP client does not, and dials another domain.

**Fix.** `source.Host` gives a host its one spelling, in Punycode. Patterns and sites go by it. The fetcher rewrites every address to it before the first request and after each redirect, so keys, holds and robots.txt go by the very name that is dialled.

**Tests.** `TestLookalikeHostSpeaksForATrustedSite`, `TestKeyGoesToALookalikeHost`, `TestLookalikeHostShutsOffATrustedSite`, and `TestFinalAnswers/lookalike` on four real validators.

**Cost, and what is left.** The hall admits links by this rule, so all validators must change together.
