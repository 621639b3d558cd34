# D40: two liars could fail most reads that need witnesses, and most batches

**Found by** someone whom the record does not name.

**How it showed.** With two liars of seven saying 429, `Get`, `Keys` and `Statements` failed although an honest node had answered, and so did `AskAll`. `token revoke NAME` and `app rotate` begin with such a read.

**Cause.** The fixes of D11, D16 and D17 made those reads gather over a third of the nodes, while two nodes still made a 429. The more witnesses a call needed, the surer it was to meet two liars first.
A batch waited for busy rows, but gave up if the whole request got 429.

**Fix.** In all three SDKs, a 429 ends no call that a node has answered, and no batch.

TypeScript and Python also took the salts "undefined" and "None" for no salt when they compared refusals. So a liar who was the last witness could have a true refusal acted on with its own salt. They now compare the values.

**Tests.** The cases of [sdk/lies.json](../../sdk/lies.json) whose lie is "429" or a "word for no salt".

**Cost.** Such a call now waits for nodes that really are busy.

**Left.** Two liars who are the first to be asked can still answer 429.
