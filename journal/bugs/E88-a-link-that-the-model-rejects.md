# E88: a link that the model rejected passed for one that was down

**Found by** an independent tester of the clients and connectors, on four real nodes.

**How it showed.** Three sites reported 53 hours. The payer appealed with a link on each to a correction of 21 kB, which every validator downloaded. The provider answered HTTP 400 to so long a prompt.
After its patience the appeal went on without the links, and the claim was paid. A small fallback did the same while its primary was down. And a provider that rejected every call gave the reason "the sources could not be read".

**Cause.** The judge booked a rejection as a fault of the page, and as a sign that the model worked. An appeal [passed over a link](E4-links-down.md) for any trouble but an unreachable model, and so for nonsense and cut-off replies too.

**Fix.** A rejection is the model's trouble, and raises a probe as any other failure does. An appeal passes over a link unread only for a fault of the page.

That alone would let a party void any answer, by linking a long article. So the model reads such a link again in parts of 4 kB, which overlap. The link is passed over, after the usual wait, only if no part says something else than its site does without it.
A part that cannot be read either holds the appeal. It does not if the article lacks the template's words and the model is known to work, or any article that trips a provider's filter would void an answer.

The parts never give a site its report. To read only the start, marked as cut, would take a page for its first figure though its foot corrects that.

**Tests.** `TestALinkThatTheModelCannotReadIsNotTakenForOneThatIsDown`, and the last two stories of `trouble.txt`. On four real nodes both cases now end undetermined, because "the models could not be reached", and so does the provider that rejects everything.
A long link that says nothing leaves the claim paid.

**Cost.** Up to ten more readings for each such link. An appeal whose correction most models cannot take ends undetermined, and not with the corrected figure.
So does one whose links, on enough sites, are no older than the report, have the template's words, and have a part that most models fail on or that reports something else. A listed article of that kind has [always done so](E3-unread-correction.md).
Under a template with no `words`, every article has them.

**What an independent tester found in the fix.**

- A part that said 47 hours was passed over beside a report of 49, though the threshold was 48. The rulings are now compared too.
- A long live blog that went from 20 hours to 53 voided a true 53. The parts that say anything are now read together, as the whole would have been. If the model cannot take even those, each counts alone.
- A rejected call was tried every ten seconds. Its rest doubles again. That left no try in the last half of a short patience, so a fault of 42 s in 60 cost the answer. The rest now stops at a sixtieth of the patience, or at ten seconds if that is more.

`TestALinkThatLoadsIsNotPassedOverIfItMayCorrect` and `trouble.txt` have these.

**What is left.** Later news that names the place and trips the provider's filter still voids a true answer, if a party finds such on enough sites. The seat has read no word of it, and a correction that trips the filter looks the same.
Smaller parts would not help, since the sentence that trips it may be the one that corrects. To pass over it is the old bug, a false payment that is final and needs no attacker. This one pays nothing, and says that it is undetermined.
`TestOddNewsOfTheSamePlaceVoidsNoAnswer` shows it, and is expected to fail.

A correction is still passed over if it lacks one of the template's words and the models fail even on its parts, or if no part of 4 kB shows it. A validator cannot tell either from other news that a party has linked.
`TestAnOddCorrectionWithoutTheTemplatesWordsIsNotPaidOver` shows the first, and is expected to fail.

## How it ended

**The wrong payment is fixed, and the void is open.** What has loaded is never passed over: a text that the model refuses leaves its site unheard, with the model named as the cause ([one site's voice](../site-voices.md)). Reading in parts is gone.
`TestAnOddCorrectionWithoutTheTemplatesWordsIsNotPaidOver` passes.

The void has grown. An appellant can have a true answer end undetermined by linking, on enough sites, any later article that most validators' models refuse. It need no longer have the template's words, and one that is too long for most of them will do.
Since then, a link that is too long is [read in parts](OLD17-long-link-is-a-veto.md). One that most models refuse for its content stays a limit: to those validators, news and a correction look alike. `TestOddNewsOfTheSamePlaceIsNotPaidOver` holds that nothing is paid over it.
