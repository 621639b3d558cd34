# G1: the sentence of why said that a site reported the opposite of what it did

**Found by** an independent review of the commands and their guides.

**How it showed.** One site reported that an event happened, which is short of the quorum, so at the deadline the market resolved to No. The page said "one site reports “happened: no”". With `combine`, sites that said 60 and 72 hours were said to "report 60 hours".

**The cause.** The sentence credited the answer to every site in the evidence. The evidence is what the seat read, and need not say what the answer does.

**The fix.** `attribution` credits sites only with what each of them said. A deadline's answer is put down to too few reports, and a combined number to the sites "taken together".

**The test.** `TestWhySaysThatASiteReportedTheOppositeOfWhatItDid` on four real validators, and the row for `port_reports` in `TestOneTrueSentenceSaysWhy`.

**What it cost.** Nothing.
