# X3: an answer was accepted with no evidence, so its appeal went wrong either way

**How it showed.** Only one or two seats explained themselves. If they lied, dissented or restarted, the answer cited nothing. Once the feeds had rolled over, an appeal then missed a correction. Or, as Y4, the payer added links to early articles, and overturned 17 of 200 true claims.

**Cause.** What an appeal reads was left to steering, and taken on one seat's word.

**Fix.** Under a template with `articles`, every commitment holds its seat's articles, which its salt shows. So they outlast a restart. A round keeps the 48 most named, and an appeal reads them. One that more seats named than could be liars is relied on, and an appeal waits for it to the end. A count that pays climbs on while an article is in doubt.

Passages still come from a few seats. Until one that agrees has given some, more are asked than the count could do without, up to six at a time. Before that, the outside check still found 44 of 1,896 answers with no evidence among four validators. With it, a run on that seed found none.

**Tests.** `TestLiarsWhoExplainLetAPayerOverturnATrueAnswer`, `TestAttackHidingOrPlantingAnArticle`, `TestACountWaitsUntilItsArticlesAreKnown`, `TestAnAnswerHasThePassageOfASeatThatAgrees`, and two planted faults. The first now names articles in commitments, has the payer appeal every claim, and allows no wrong "no" where it allowed 4%.

**Cost.** A commitment has one more byte, and 256 or more under such a template. If liars name other articles than the honest, or none, a payout takes several times the seats. Batches and records have a new field.

**Left.** If all who are asked to explain are liars, or restart before they reveal, the record shows the articles' addresses alone, and under a template without `articles` it shows no evidence. No appeal depends on that. An article that only some honest seats saw is read, but may not be known as relied on.

With a third who give no passage, 36 of 100 answers that paid nothing had none, since only one seat of five is asked. `TestAnAnswerHasAPassageThoughLiarsGiveNone` shows it, and is expected to fail.
Asking more seats would make it rarer, at several times a small hearing's bytes, and was not tried. It cannot end it: any committee of under a third of the network may be all liars.
A correction could also be [crowded out](H27-correction-crowded-out.md) of the next appeal.
